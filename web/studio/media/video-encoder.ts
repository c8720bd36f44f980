// Encodes video in spans. A span is decoded once for all sizes, and is one resumable step.

import { EncodedPacket, type VideoCodec } from "mediabunny";

import type { FilmPlanner, PacketTable, Span, TrackSet, VideoTarget } from "../../generated/studio";
import {
  addPacket,
  createPacketTable,
  describeStream,
  joinPacketTables,
  type PackagingContext,
  SECOND,
} from "./packets";
import type { VideoSource } from "./video-source";

/** In order of preference. At 60 frames/s, level 4.2 covers 1080p, and level 5.2 covers 2160p. */
const HD_CODECS = ["avc1.64002a", "avc1.42e02a", "vp09.00.41.08"];
const UHD_CODECS = ["avc1.640034", "avc1.42e034", "vp09.00.51.08"];
const HD_PIXEL_COUNT = 1920 * 1080;

/** WebCodecs takes a mean rate and no limit, so an attempt that exceeds the peak is repeated. */
const MEAN_TO_PEAK_RATIOS = [0.75, 0.45, 0.25];

/** Frames that wait for one encoder. */
const MAX_QUEUE_LENGTH = 2;

interface EncodedPart {
  packets: PacketTable;
  decoderConfig?: VideoDecoderConfig;
}

/** Encodes one span at one size. */
class PartEncoder {
  readonly packets: EncodedPacket[] = [];
  decoderConfig?: VideoDecoderConfig;
  #failure?: Error;
  #resume?: () => void;
  readonly #encoder = new VideoEncoder({
    output: (chunk, metadata) => {
      this.decoderConfig ??= metadata?.decoderConfig;
      this.packets.push(EncodedPacket.fromEncodedChunk(chunk));
    },
    error: (cause) => {
      this.#failure = new Error(`this browser's video encoder failed (${cause.message})`);
      this.#resume?.();
    },
  });

  constructor(readonly target: VideoTarget) {
    this.#encoder.ondequeue = () => this.#resume?.();
  }

  async configure(framerate: number, rateRatio: number): Promise<void> {
    const [[width, height], bitrate] = [
      this.target.size,
      Math.round(this.target.peak_bit_s * rateRatio),
    ];
    for (const codec of width * height > HD_PIXEL_COUNT ? UHD_CODECS : HD_CODECS) {
      const config = { codec, width, height, bitrate, framerate };
      if ((await VideoEncoder.isConfigSupported(config)).supported) {
        this.#encoder.configure(config);
        return;
      }
    }
    throw new Error(`this browser has no H.264 or VP9 encoder for ${width}x${height}`);
  }

  async encodeFrame(frame: VideoFrame, keyFrame: boolean): Promise<void> {
    while (this.#encoder.encodeQueueSize > MAX_QUEUE_LENGTH) {
      await new Promise<void>((resolve) => (this.#resume = resolve));
    }
    if (this.#failure) {
      throw this.#failure;
    }
    this.#encoder.encode(frame, { keyFrame });
  }

  /** Returns whether each segment fits the peak rate with a buffer of one second. */
  async finish(span: Span): Promise<boolean> {
    await this.#encoder.flush();
    this.#encoder.close();
    let excessS = 0;
    return span.frames.every(({ is_key: isKey, duration }, index) => {
      const transferS = (8 * (this.packets[index]?.byteLength ?? 0)) / this.target.peak_bit_s;
      excessS = (isKey ? 0 : excessS) + transferS - duration / SECOND;
      return excessS <= 1 || span.frames[index + 1]?.is_key === false;
    });
  }
}

export class FilmEncoder {
  /** Consecutive spans share a decoder, since the keyframe before a span can be far away. */
  #decodedFrames?: AsyncGenerator<VideoFrame, undefined>;
  #decoded?: VideoFrame;

  constructor(
    readonly context: PackagingContext,
    readonly source: VideoSource,
    readonly planner: FilmPlanner,
    readonly options: { frameRate: number; needsConversion: boolean },
  ) {}

  /** Adds a video track for each of `targets`, the largest of which is first. */
  async addTracks(tracks: TrackSet, targets: VideoTarget[], stage: string): Promise<void> {
    const { spool, progress } = this.context;
    const reportTime = (time: number) => progress.report(stage, time / tracks.getDuration());
    const spans: EncodedPart[][] = [];
    while (targets.length > 0) {
      const span = this.planner.getSpan(tracks, spans.length);
      if (span === undefined) {
        break;
      }
      const name = `${targets.map((target) => target.name).join()}-${spans.length}`;
      spans.push(await spool.runStep(name, () => this.#encodeSpan(span, targets, reportTime)));
    }
    await this.#closeDecoder();
    for (const [index, target] of targets.entries()) {
      const parts = spans.flatMap((span) => span[index] ?? []);
      const decoderConfig = parts[0]?.decoderConfig;
      if (!decoderConfig || new Set(parts.map(describeConfiguration)).size > 1) {
        throw new Error("this browser's video encoder changed its configuration");
      }
      const codec: VideoCodec = decoderConfig.codec.startsWith("avc") ? "avc" : "vp9";
      const packets = joinPacketTables(parts.map((part) => part.packets));
      const stream = await describeStream(spool, packets, { type: "video", codec, decoderConfig });
      this.planner.addEncodedVideo(tracks, target, stream);
    }
  }

  async #encodeSpan(
    span: Span,
    targets: VideoTarget[],
    reportTime: (time: number) => Promise<void>,
  ): Promise<EncodedPart[]> {
    let encoders: PartEncoder[] = [];
    for (const rateRatio of MEAN_TO_PEAK_RATIOS) {
      encoders = targets.map((target) => new PartEncoder(target));
      await Promise.all(
        encoders.map((encoder) => encoder.configure(this.options.frameRate, rateRatio)),
      );
      await this.#encodeFrames(span, encoders, reportTime);
      if ((await Promise.all(encoders.map((encoder) => encoder.finish(span)))).every(Boolean)) {
        break;
      }
    }
    return encoders.map(({ packets, decoderConfig }) => {
      const table = createPacketTable();
      packets.forEach((packet) => addPacket(table, packet, this.context.spool.append(packet.data)));
      return { packets: table, decoderConfig };
    });
  }

  async #encodeFrames(
    span: Span,
    encoders: PartEncoder[],
    reportTime: (time: number) => Promise<void>,
  ): Promise<void> {
    const canvas = new OffscreenCanvas(...(encoders[0]?.target.size ?? this.source.size));
    const startTime = span.frames[0]?.source_time ?? 0;
    if (this.#decoded && this.#decoded.timestamp > startTime) {
      await this.#closeDecoder();
    }
    const decodedFrames = (this.#decodedFrames ??= this.source.decodeFrames(startTime));
    let decoded = this.#decoded;
    for (const { time, duration, source_time: sourceTime, is_key: isKey } of span.frames) {
      while (decoded?.timestamp !== sourceTime) {
        decoded?.close();
        decoded = (await decodedFrames.next()).value;
        if (decoded === undefined || decoded.timestamp > sourceTime) {
          throw new Error(`its frame at ${(time / SECOND).toFixed(1)} s cannot be decoded`);
        }
      }
      if (this.options.needsConversion) {
        this.source.drawFrame(decoded, canvas);
      }
      const frame = new VideoFrame(this.options.needsConversion ? canvas : decoded, {
        timestamp: time,
        duration,
      });
      await Promise.all(encoders.map((encoder) => encoder.encodeFrame(frame, isKey)));
      frame.close();
      await reportTime(time);
    }
    this.#decoded = decoded;
  }

  async #closeDecoder(): Promise<void> {
    this.#decoded?.close();
    await this.#decodedFrames?.return(undefined);
    this.#decoded = this.#decodedFrames = undefined;
  }
}

function describeConfiguration({ decoderConfig }: EncodedPart): string {
  const description = new Uint8Array((decoderConfig?.description ?? []) as ArrayBuffer);
  return JSON.stringify([decoderConfig?.codec, decoderConfig?.colorSpace, description.join()]);
}
