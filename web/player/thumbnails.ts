// The picture above the scrubber. It is a keyframe of the smallest rendition, so every stored film
// has thumbnails, and a chapter's keys protect them. See journal/thumbnails.md.

import type { Remote } from "comlink";

import type { KeyframeView, TitleView, TrackView, Viewer } from "../generated/viewer";
import { getElement } from "../shared/dom";
import { findChapter } from "./playback";
import { isDecodable } from "./support";
import { publishMeasure } from "./timing";

/** Per film, besides one for each chapter. It bounds the page's memory and its reads. */
const MAX_THUMBNAIL_COUNT = 300;

/** Pixels on the longer side. */
const THUMBNAIL_SIZE = 240;

/** With a second read, the pointer's position does not wait for one that it has left. */
const MAX_READ_COUNT = 2;

/** Returns the segment whose keyframe represents `timeS`. It is in the chapter of that time. */
function findSegment(title: TitleView, timeS: number): number {
  const times = title.keyframe_times_s;
  const firstIndex = times.indexOf(title.chapters[findChapter(title, timeS)]?.start_s ?? 0);
  const index = times.findLastIndex((startS) => startS <= timeS);
  return index - ((index - firstIndex) % Math.ceil(times.length / MAX_THUMBNAIL_COUNT));
}

function findSmallestTrack(title: TitleView, chapterIndex: number): TrackView | undefined {
  return title.tracks
    .filter((track) => track.picture && track.is_unlocked_by_chapter[chapterIndex])
    .filter(isDecodable)
    .sort(
      (first, second) => (first.picture?.peak_bit_s ?? 0) - (second.picture?.peak_bit_s ?? 0),
    )[0];
}

async function decodeKeyframe(
  codec: string,
  { data, description }: KeyframeView,
): Promise<ImageBitmap> {
  const frames: VideoFrame[] = [];
  // `flush` rejects with the same error.
  const decoder = new VideoDecoder({
    output: (frame) => frames.push(frame),
    error: () => undefined,
  });
  try {
    decoder.configure({ codec, description, optimizeForLatency: true });
    decoder.decode(new EncodedVideoChunk({ type: "key", timestamp: 0, data }));
    await decoder.flush();
    const [frame] = frames as [VideoFrame];
    const scale = THUMBNAIL_SIZE / Math.max(frame.displayWidth, frame.displayHeight);
    const canvas = new OffscreenCanvas(scale * frame.displayWidth, scale * frame.displayHeight);
    canvas.getContext("2d")?.drawImage(frame, 0, 0, canvas.width, canvas.height);
    return canvas.transferToImageBitmap();
  } finally {
    frames.forEach((frame) => frame.close());
    if (decoder.state !== "closed") {
      decoder.close();
    }
  }
}

export class Thumbnails {
  readonly #canvas = getElement("thumbnail", HTMLCanvasElement);
  readonly #video: HTMLVideoElement;
  #title?: TitleView;
  #viewer?: Remote<Viewer>;
  /** By segment. A read that is running has no image yet. */
  #images = new Map<number, ImageBitmap | undefined>();
  /** What the pointer is on, until its image is shown. */
  #target?: { segment: number; track: TrackView; startMs: number };
  #segment?: number;

  constructor(video: HTMLVideoElement) {
    this.#video = video;
    video.addEventListener("seeked", () => this.#update());
  }

  /** Discards all images, because they may be of another revision or of a chapter that is now locked. */
  setSource(title: TitleView | undefined, viewer: Remote<Viewer> | undefined): void {
    if (title !== this.#title || viewer !== this.#viewer) {
      this.#images.forEach((image) => image?.close());
      [this.#title, this.#viewer] = [title, viewer];
      this.#images = new Map();
      this.hide();
    }
  }

  show(timeS: number): void {
    const title = this.#title;
    const track = title && findSmallestTrack(title, findChapter(title, timeS));
    if (title === undefined || track === undefined || typeof VideoDecoder === "undefined") {
      this.hide();
      return;
    }
    const segment = findSegment(title, timeS);
    if (segment !== this.#segment) {
      this.#segment = segment;
      this.#target = { segment, track, startMs: performance.now() };
      this.#canvas.classList.add("stale");
      this.#update();
    }
  }

  hide(): void {
    this.#segment = this.#target = undefined;
    this.#canvas.hidden = true;
  }

  #update(): void {
    if (this.#target === undefined) {
      return;
    }
    const { segment, track, startMs } = this.#target;
    const image = this.#images.get(segment);
    const readCount = [...this.#images.values()].filter((image) => image === undefined).length;
    if (image !== undefined) {
      this.#target = undefined;
      this.#draw(image);
      this.#canvas.classList.remove("stale");
      publishMeasure("hover-to-thumbnail", startMs, { segment });
    } else if (!this.#images.has(segment) && readCount < MAX_READ_COUNT && !this.#video.seeking) {
      void this.#load(track, segment);
    }
  }

  #draw(image: ImageBitmap): void {
    Object.assign(this.#canvas, { width: image.width, height: image.height, hidden: false });
    this.#canvas.getContext("2d")?.drawImage(image, 0, 0);
  }

  async #load(track: TrackView, segment: number): Promise<void> {
    const images = this.#images.set(segment, undefined);
    const keyframe = await this.#viewer?.readKeyframe(track.index, segment);
    // The tooltip works without a picture, and the stream reports errors of the same data.
    const image =
      keyframe &&
      (await decodeKeyframe(track.picture?.codec ?? "", keyframe).catch(() => undefined));
    if (image !== undefined) {
      images.set(segment, image);
      // A moving pointer has left this segment, which is still nearer to it than the previous one.
      if (this.#target !== undefined && images === this.#images) {
        this.#draw(image);
      }
    } else {
      images.delete(segment);
      // The pointer's next move repeats the read.
      if (this.#target?.segment === segment) {
        this.hide();
      }
    }
    this.#update();
  }
}
