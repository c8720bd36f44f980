// Decodes a source's video, and describes its format.

import {
  type EncodedPacket,
  EncodedPacketSink,
  type InputVideoTrack,
  type Rational,
  VideoSample,
} from "mediabunny";

import {
  getDefaultMatrix,
  hasBitstreamOrientation,
  isInterlacedH264,
  type PacketTable,
  type VideoFormat,
} from "../../generated/studio";
import type { ProgressReporter } from "../progress";
import { canToneMap, FFMPEG_COLOR_NAMES, isHdr, readColorSpace } from "./color-space";
import { addPacket, createPacketTable, SECOND, toMicroseconds } from "./packets";

/** Packets and frames in the decoder's queues. Hardware decoders have few output buffers. */
const MAX_QUEUE_LENGTH = 3;

/** Chromium stops at a reference to a frame from before the stream's start. */
const OPEN_GOP_FAILURE = "it starts within an open GOP, which this browser cannot decode";

/** Aspect ratios that differ by less than this fraction are one ratio with rounded sides. */
const ASPECT_TOLERANCE = 0.01;

const THUMBNAIL_SIZE = [640, 360] as const;
const THUMBNAIL_POSITION_RATIO = 0.3;

export interface VideoScan {
  packets: PacketTable;
  /** The sorted times of the frames that the film shows. */
  frameTimes: number[];
  /** Of the first frame. */
  colorSpace?: VideoColorSpaceInit;
  /** When the size or the color space first changes. */
  changeTime?: number;
  /** Whether frames are not 8-bit 4:2:0 in memory, which encoders require. */
  hasOtherPixelFormat?: boolean;
  thumbnail?: Blob;
}

/** Browsers apply only the container's orientation. */
async function isOrientedByBitstream(track: InputVideoTrack, config: VideoDecoderConfig) {
  const [codec, packet] = [
    await track.getCodec(),
    await new EncodedPacketSink(track).getFirstPacket(),
  ];
  const description = config.description as Uint8Array | undefined;
  return (
    (codec === "avc" || codec === "hevc") &&
    (await track.getRotation()) === 0 &&
    !(await track.getFlip()) &&
    description !== undefined &&
    packet !== null &&
    hasBitstreamOrientation(description, codec === "hevc", packet.data)
  );
}

function computeCommonDivisor(first: number, second: number): number {
  return second === 0 ? first : computeCommonDivisor(second, first % second);
}

export class VideoSource {
  private constructor(
    readonly track: InputVideoTrack,
    readonly config: VideoDecoderConfig,
    /** Upright, in square pixels. */
    public size: [number, number],
    public pixelRatio: Rational,
    readonly orientation: Pick<VideoSample, "rotation" | "flip">,
  ) {}

  /** Throws for video that a browser cannot decode, or cannot convert correctly. */
  static async open(track: InputVideoTrack, packagingVersion: number): Promise<VideoSource> {
    const declared = await readColorSpace(track, packagingVersion);
    const config = await track.getDecoderConfig();
    if (
      config === null ||
      !(await VideoDecoder.isConfigSupported({ ...config, colorSpace: declared })).supported
    ) {
      const codec = (await track.getCodec()) ?? String(await track.getInternalCodecId());
      throw new Error(`this browser cannot decode its video (${codec})`);
    }
    const { matrix, primaries, transfer, fullRange } = declared;
    if (/^dv/.test(String(await track.getInternalCodecId()))) {
      throw new Error("it is Dolby Vision, whose colors a browser cannot convert");
    } else if (isHdr(declared) && (packagingVersion < 5 || !canToneMap())) {
      throw new Error("it is HDR, which this browser cannot tone-map");
    }
    if ((await track.getCodec()) === "avc" && isInterlacedH264(config.description as Uint8Array)) {
      throw new Error("it is interlaced, and a browser cannot deinterlace");
    }
    if (packagingVersion >= 3 && (await isOrientedByBitstream(track, config))) {
      throw new Error("only an SEI message in its video rotates or mirrors it");
    }
    const defaultMatrix = getDefaultMatrix(
      await track.getCodedWidth(),
      await track.getCodedHeight(),
    );
    const colorSpace: VideoColorSpaceInit = {
      matrix:
        matrix ?? ((isHdr(declared) ? "bt2020-ncl" : defaultMatrix) as VideoMatrixCoefficients),
      primaries: primaries ?? ((isHdr(declared) ? "bt2020" : "bt709") as VideoColorPrimaries),
      transfer: transfer ?? "bt709",
      fullRange: fullRange ?? false,
    };
    return new VideoSource(
      track,
      { ...config, colorSpace },
      [await track.getDisplayWidth(), await track.getDisplayHeight()],
      await track.getPixelAspectRatio(),
      { rotation: await track.getRotation(), flip: await track.getFlip() },
    );
  }

  /** Returns whether the bitstream crops its frames to this size, which then replaces the declared one. */
  async adoptFrameSize([width, height]: [number, number]): Promise<boolean> {
    const [frameWidth, frameHeight] = await this.#readFrameSize();
    const hasSize = frameWidth === width && frameHeight === height;
    if (hasSize) {
      this.#setFrameSize(width, height);
    }
    return hasSize;
  }

  /** Derives the pixel ratio from the size in an MP4 track's header, which the demuxer ignores. */
  async adoptDisplaySize([displayWidth, displayHeight]: [number, number]): Promise<void> {
    const [[width, height], { num, den }] = [await this.#readFrameSize(), this.pixelRatio];
    const isDisplayRatio = (ratio: number) =>
      Math.abs((ratio * displayHeight) / displayWidth - 1) < ASPECT_TOLERANCE;
    // Some recorders write the rotated size.
    const knownRatios = [width / height, (width * num) / (height * den)].flatMap((ratio) => [
      ratio,
      1 / ratio,
    ]);
    if (width > 0 && !knownRatios.some(isDisplayRatio)) {
      const ratio = { num: displayWidth * height, den: displayHeight * width };
      const divisor = computeCommonDivisor(ratio.num, ratio.den);
      this.pixelRatio = { num: ratio.num / divisor, den: ratio.den / divisor };
      this.#setFrameSize(width, height);
      Object.assign(this.config, {
        displayAspectWidth: displayWidth,
        displayAspectHeight: displayHeight,
      });
    }
  }

  /** Returns zeros if there is no frame. */
  async #readFrameSize(): Promise<[number, number]> {
    const frames = this.decodeFrames();
    const { value: frame } = await frames.next();
    const { width = 0, height = 0 } = frame?.visibleRect ?? {};
    frame?.close();
    await frames.return(undefined);
    return [width, height];
  }

  #setFrameSize(width: number, height: number): void {
    const { num, den } = this.pixelRatio;
    this.size = [
      Math.round(width * Math.max(num / den, 1)),
      Math.round(height * Math.max(den / num, 1)),
    ];
    if (this.orientation.rotation % 180 !== 0) {
      this.size.reverse();
    }
    Object.assign(this.config, { codedWidth: width, codedHeight: height });
    if (this.config.displayAspectWidth !== undefined) {
      Object.assign(this.config, {
        displayAspectWidth: width * num,
        displayAspectHeight: height * den,
      });
    }
  }

  /** Decodes the whole stream. An edit list hides the frames before `startTime` and from `endTime` on. */
  async scan(startTime: number, endTime: number, progress: ProgressReporter): Promise<VideoScan> {
    const scan: VideoScan = { packets: createPacketTable(), frameTimes: [] };
    const duration = Math.min(endTime, toMicroseconds(await this.track.computeDuration()));
    const formats = new Set<string>();
    for await (const frame of this.decodeFrames(undefined, (packet) =>
      addPacket(scan.packets, packet),
    )) {
      const time = frame.timestamp;
      if (time >= startTime && time < endTime) {
        if (time <= (scan.frameTimes.at(-1) ?? -1)) {
          throw new Error(`its timestamps do not increase at ${(time / SECOND).toFixed(1)} s`);
        }
        scan.frameTimes.push(time);
        formats.add(JSON.stringify([frame.displayWidth, frame.displayHeight, frame.colorSpace]));
        const { colorSpace, format } = frame;
        scan.colorSpace ??=
          colorSpace.matrix === "rgb" ? this.config.colorSpace : colorSpace.toJSON();
        scan.changeTime ??= formats.size > 1 ? time : undefined;
        scan.hasOtherPixelFormat ||= format !== "I420" && format !== "NV12";
        if (time >= duration * THUMBNAIL_POSITION_RATIO) {
          scan.thumbnail ??= await this.#createThumbnail(frame);
        }
      }
      frame.close();
      await progress.report("Checking every frame", time / duration);
    }
    return scan;
  }

  describeFormat({ colorSpace, changeTime, packets, frameTimes }: VideoScan): VideoFormat {
    const { codec, codedWidth = 0, codedHeight = 0 } = this.config;
    const convertName = (name?: string | null) =>
      name ? (FFMPEG_COLOR_NAMES[name] ?? name) : "unknown";
    return {
      codec,
      size: [codedWidth, codedHeight],
      matrix: convertName(colorSpace?.matrix),
      primaries: convertName(colorSpace?.primaries),
      transfer: convertName(colorSpace?.transfer),
      is_full_range: colorSpace?.fullRange ?? false,
      is_upright: this.orientation.rotation === 0 && !this.orientation.flip,
      // Studio has refused such video by now.
      is_interlaced: false,
      is_damaged: false,
      has_hidden_frames: packets.times.length !== frameTimes.length,
      change_time: changeTime,
    };
  }

  /** Yields frames from a keyframe before `startTime`. The caller closes them. */
  async *decodeFrames(
    startTime?: number,
    visitPacket?: (packet: EncodedPacket) => void,
  ): AsyncGenerator<VideoFrame, undefined> {
    const sink = new EncodedPacketSink(this.track);
    const frames: VideoFrame[] = [];
    let failure: Error | undefined;
    let resume: (() => void) | undefined;
    let isInOpenGop = false;
    const decoder = new VideoDecoder({
      output: (frame) => frames.push(frame),
      error: (cause) => {
        failure = new Error(
          isInOpenGop ? OPEN_GOP_FAILURE : `its video is damaged (${cause.message})`,
        );
        resume?.();
      },
    });
    decoder.ondequeue = () => resume?.();
    decoder.configure(this.config);
    try {
      const options = { verifyKeyPackets: true };
      const start = startTime ? await sink.getKeyPacket((startTime + 1) / SECOND, options) : null;
      let [hasKeyframe, recoveryTime] = [false, -Infinity];
      for await (const packet of sink.packets(start ?? undefined)) {
        visitPacket?.(packet);
        const type = packet.type === "key" ? await this.track.determinePacketType(packet) : "delta";
        const timestamp = toMicroseconds(packet.timestamp);
        if (timestamp < recoveryTime) {
          // It refers to frames before the stream's start.
          continue;
        } else if (hasKeyframe || type !== "delta") {
          decoder.decode(
            new EncodedVideoChunk({ type: type ?? "key", timestamp, data: packet.data }),
          );
          hasKeyframe = true;
          isInOpenGop &&= type === "delta";
        } else if (packet.type === "key") {
          // An open GOP starts at a recovery point, which only some browsers take for a keyframe.
          try {
            decoder.decode(new EncodedVideoChunk({ type: "key", timestamp, data: packet.data }));
          } catch {
            throw new Error(OPEN_GOP_FAILURE);
          }
          [hasKeyframe, isInOpenGop, recoveryTime] = [true, true, timestamp];
        }
        while (frames.length > 0 || decoder.decodeQueueSize > MAX_QUEUE_LENGTH) {
          const frame = frames.shift();
          if (frame === undefined) {
            await new Promise<void>((resolve) => (resume = resolve));
          } else {
            yield frame;
          }
        }
      }
      await decoder.flush();
      for (let frame; (frame = frames.shift());) {
        yield frame;
      }
    } catch (error) {
      throw failure ?? error;
    } finally {
      frames.forEach((frame) => frame.close());
      if (decoder.state !== "closed") {
        decoder.close();
      }
    }
  }

  /** Draws `frame` upright and in sRGB, with black borders if its shape differs. */
  drawFrame(frame: VideoFrame, canvas: OffscreenCanvas): void {
    const context = canvas.getContext("2d", { alpha: false });
    if (context === null) {
      throw new Error("this browser has no canvas");
    }
    context.imageSmoothingQuality = "high";
    context.fillRect(0, 0, canvas.width, canvas.height);
    const sample = new VideoSample(frame.clone());
    sample.drawWithFit(context, { fit: "contain", ...this.orientation });
    sample.close();
  }

  #createThumbnail(frame: VideoFrame): Promise<Blob> {
    const canvas = new OffscreenCanvas(...THUMBNAIL_SIZE);
    this.drawFrame(frame, canvas);
    return canvas.convertToBlob({ type: "image/jpeg" });
  }
}
