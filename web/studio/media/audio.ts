// Copies an audio stream if that is proved safe, and otherwise encodes it as Opus.

import {
  AudioSample,
  AudioSampleSink,
  AudioSampleSource,
  type EncodedPacket,
  EncodedPacketSink,
  type InputAudioTrack,
  NullTarget,
  OggOutputFormat,
  Output,
  Quality,
} from "mediabunny";

import {
  type AudioDescription,
  type ChannelLayoutView,
  checkAudioFormat,
  type InputFile,
  type PacketTable,
  readChannelLayout,
  type TrackSet,
} from "../../generated/studio";
import { describeCopyFailure } from "../failures";
import {
  addPacket,
  copyPackets,
  createPacketTable,
  describeStream,
  getContainerId,
  INVENTORY_VERSION,
  type PackagingContext,
  SECOND,
  toMicroseconds,
} from "./packets";
import { encodeSurround } from "./surround-encoder";

/** Browsers do not report the delay of their AAC encoders, and some have none. */
const ENCODED_CODEC = "opus";
const OPUS_SAMPLE_RATE = 48_000;
const BIT_S_PER_CHANNEL = 64_000;

/** Chromium's Opus encoder takes no more. */
const MAX_ENCODED_CHANNEL_COUNT = 2;

/** Mono, stereo, and the count whose layouts Studio reads. */
export const CHANNEL_COUNTS = [1, 2, 6];

const STANDARD_CHANNEL_INDICES = [0, 1, 2, 3, 4, 5];

/** A larger gap is filled with silence, and a larger overlap is cut. */
const ALIGNMENT_TOLERANCE_S = 0.02;

/** The encoder adds its delay and pads its last packet. */
const MAX_ENCODER_PADDING = SECOND / 15;

export interface AudioInput {
  file: InputFile;
  track: InputAudioTrack;
  labels: Pick<AudioDescription, "name" | "language" | "title">;
  /** Source time of the film's start. */
  origin: number;
  /** Source time until which an edit list hides the stream. */
  startTime: number;
  /** Source time from which an edit list hides the stream. */
  endTime: number;
}

interface AudioScan {
  /** The source time of each decoded block. */
  times: number[];
  maxDrift: number;
  endTime: number;
  sampleRate: number;
  channelCount: number;
}

/** How six channels are encoded. Without either field, the encoder mixes them down as 5.1. */
interface ChannelRouting {
  /** The channel of each speaker of 5.1. */
  channelIndices?: number[];
  /** Each channel's weights in a stereo downmix. */
  gains?: [number, number][];
}

export async function addAudioTrack(
  context: PackagingContext,
  tracks: TrackSet,
  input: AudioInput,
): Promise<void> {
  const [{ spool, notes }, { labels }, duration] = [context, input, tracks.getDuration()];
  const subject = `Audio${labels.language ? ` (${labels.language})` : ""}`;
  const scan = await spool.runStep(`scan-${labels.name}`, () =>
    scanAudio(context, input, duration),
  );
  let cause;
  try {
    await copyAudio(context, tracks, input, scan);
    notes.push(`${subject}: copied without loss.`);
    return;
  } catch (error) {
    cause = describeCopyFailure(error);
  }
  const layout = await findLayout(context, input, scan);
  const custom = typeof layout === "object" ? layout.Custom : undefined;
  const indices = custom ? custom.channel_indices : STANDARD_CHANNEL_INDICES;
  const omittedIndices =
    context.packagingVersion >= INVENTORY_VERSION ? custom?.omitted_indices : [];
  const gains = custom?.gains.map((pair, index): [number, number] =>
    omittedIndices?.includes(index) ? [0, 0] : pair,
  );
  // Earlier versions mixed 5.1 down, which their repairs must repeat.
  const keepsSurround = context.packagingVersion >= 5 && scan.channelCount === 6 && indices;
  const routing = keepsSurround ? { channelIndices: indices } : { gains };
  const step = `${keepsSurround ? "surround" : gains ? "mix" : "encode"}-${labels.name}`;
  const { packets, decoderConfig } = await spool.runStep(step, () =>
    encodeAudio(context, input, scan, duration, routing),
  );
  const stream = await describeStream(spool, packets, {
    type: "audio",
    codec: ENCODED_CODEC,
    decoderConfig,
  });
  const channelCount = decoderConfig.numberOfChannels;
  tracks.addAudio(
    { ...labels, codec: ENCODED_CODEC, channel_count: channelCount, max_drift: 0 },
    stream,
  );
  const layoutName = scan.channelCount === 6 ? "5.1" : "quadraphonic sound";
  const origin = gains ? "as its file declares" : `from ${layoutName}`;
  const downmix = channelCount < scan.channelCount ? ` and mixed down to stereo ${origin}` : "";
  notes.push(
    `${subject}: re-encoded as Opus${keepsSurround ? " in 5.1" : downmix}, because ${cause}.`,
  );
  if (omittedIndices?.length) {
    const numbers = omittedIndices.map((index) => index + 1).join(", ");
    notes.push(`${subject}: channels ${numbers} are left out, because they are of another mix.`);
  }
  if (layout === "Unlabeled") {
    notes.push(
      `${subject}: its 6 unlabeled channels were taken for 5.1, and the fourth for the low-frequency channel.`,
    );
  }
}

/** Throws for a stream whose speakers are unknown. */
async function findLayout(
  { packagingVersion }: PackagingContext,
  { file, track }: AudioInput,
  { channelCount }: AudioScan,
): Promise<ChannelLayoutView> {
  // Before version 3, four channels counted as quadraphonic sound, and six as 5.1.
  if (!CHANNEL_COUNTS.includes(channelCount) && !(packagingVersion < 3 && channelCount === 4)) {
    throw new Error(`its audio has ${channelCount} channels: expected mono, stereo or 5.1`);
  } else if (channelCount !== 6 || packagingVersion < 3) {
    return "Standard";
  }
  const { codec = "", description = new Uint8Array() } = (await track.getDecoderConfig()) ?? {};
  const trackId = getContainerId(track, packagingVersion);
  const layout = readChannelLayout(file, trackId, codec, description as Uint8Array);
  if (layout === "Unsupported") {
    throw new Error("its audio has 6 channels in a layout other than 5.1");
  }
  return layout;
}

/** `gains` has each channel's weights in the left and right channels. Closes `sample`. */
function mixToStereo(sample: AudioSample, gains: [number, number][]): AudioSample {
  const { numberOfFrames, sampleRate, timestamp } = sample;
  const [plane, data] = [new Float32Array(numberOfFrames), new Float32Array(2 * numberOfFrames)];
  for (const [planeIndex, channelGains] of gains.entries()) {
    sample.copyTo(plane, { planeIndex, format: "f32-planar" });
    for (const [side, gain] of channelGains.entries()) {
      const output = data.subarray(side * numberOfFrames);
      plane.forEach((value, index) => (output[index] = (output[index] ?? 0) + gain * value));
    }
  }
  sample.close();
  return new AudioSample({
    data,
    format: "f32-planar",
    numberOfChannels: 2,
    sampleRate,
    timestamp,
  });
}

/** Decodes the whole stream. */
async function scanAudio(
  { progress }: PackagingContext,
  { track, origin }: AudioInput,
  duration: number,
): Promise<AudioScan> {
  const packets = createPacketTable();
  for await (const packet of new EncodedPacketSink(track).packets(undefined, undefined, {
    metadataOnly: true,
  })) {
    addPacket(packets, packet);
  }
  const [decodedTimes, countedTimes]: [number[], number[]] = [[], []];
  let [sampleRate, channelCount, decodedS] = [0, 0, 0];
  for await (const sample of new AudioSampleSink(track).samples()) {
    if (
      sampleRate > 0 &&
      (sampleRate !== sample.sampleRate || channelCount !== sample.numberOfChannels)
    ) {
      throw new Error(`the format of its audio changes at ${decodedS.toFixed(1)} s`);
    }
    [sampleRate, channelCount] = [sample.sampleRate, sample.numberOfChannels];
    decodedTimes.push(toMicroseconds(sample.timestamp));
    countedTimes.push((decodedTimes[0] ?? 0) + toMicroseconds(decodedS));
    decodedS += sample.numberOfFrames / sampleRate;
    sample.close();
    await progress.report(
      "Checking the audio",
      (toMicroseconds(sample.timestamp) - origin) / duration,
    );
  }
  // Decoders count samples and so hide gaps, which only the packets' timestamps show.
  const times = decodedTimes.length === packets.times.length ? packets.times : decodedTimes;
  if (!(Math.abs((times.at(-1) ?? NaN) - (packets.times.at(-1) ?? NaN)) <= MAX_ENCODER_PADDING)) {
    throw new Error("its audio is damaged");
  }
  const maxDrift = times.reduce(
    (max, time, index) => Math.max(max, Math.abs(time - (countedTimes[index] ?? 0))),
    0,
  );
  return { times, maxDrift, endTime: packets.end_time, sampleRate, channelCount };
}

/** Returns the raw AAC of an ADTS frame with one block (ISO/IEC 13818-7, 6.2), which MP4 stores. */
function stripAdtsHeader(frame: Uint8Array): Uint8Array {
  const header = new DataView(frame.buffer, frame.byteOffset).getUint32(0);
  const [hasCrc, channelConfiguration] = [(header & 0x10000) === 0, (header >> 6) & 7];
  if (header >>> 20 !== 0xfff || channelConfiguration === 0) {
    throw new Error("its AAC frames have no header that declares their channels");
  }
  return frame.subarray(hasCrc ? 9 : 7);
}

/** Throws the reason why the stream must be encoded. */
async function copyAudio(
  context: PackagingContext,
  tracks: TrackSet,
  { track, labels, origin, startTime, endTime }: AudioInput,
  scan: AudioScan,
): Promise<void> {
  const [codec, decoderConfig] = [await track.getCodec(), await track.getDecoderConfig()];
  if (!codec || !decoderConfig) {
    throw new Error("its codec is unknown");
  }
  checkAudioFormat(decoderConfig.codec, scan.channelCount);
  if (
    scan.endTime > endTime + MAX_ENCODER_PADDING ||
    (scan.times[0] ?? 0) < origin - 2 * MAX_ENCODER_PADDING ||
    (startTime > origin && (scan.times[0] ?? 0) < startTime - MAX_ENCODER_PADDING)
  ) {
    throw new Error("a part of it is outside the film");
  }
  const hasAdts =
    codec === "aac" && !decoderConfig.description && context.packagingVersion >= INVENTORY_VERSION;
  const rewritePacket = hasAdts ? stripAdtsHeader : undefined;
  const packets = await copyPackets(context, track, origin, tracks.getDuration(), rewritePacket);
  // The muxer derives the stream's configuration from an ADTS header.
  const firstPacket = hasAdts ? await new EncodedPacketSink(track).getFirstPacket() : undefined;
  const format = { type: "audio", codec, decoderConfig } as const;
  tracks.addAudio(
    {
      ...labels,
      codec: decoderConfig.codec,
      channel_count: scan.channelCount,
      max_drift: scan.maxDrift,
    },
    await describeStream(context.spool, packets, format, firstPacket?.data),
  );
}

async function encodeAudio(
  { spool, progress }: PackagingContext,
  input: AudioInput,
  scan: AudioScan,
  duration: number,
  { channelIndices, gains }: ChannelRouting,
): Promise<{ packets: PacketTable; decoderConfig: AudioDecoderConfig }> {
  const packets = createPacketTable();
  const handlePacket = (packet: EncodedPacket) =>
    addPacket(packets, packet, spool.append(packet.data));
  async function* readSamples() {
    for await (const sample of alignSamples(input, scan, duration)) {
      await progress.report("Encoding the audio", toMicroseconds(sample.timestamp) / duration);
      yield gains ? mixToStereo(sample, gains) : sample;
    }
  }
  const description = channelIndices
    ? await encodeSurround(readSamples(), scan.sampleRate, channelIndices, handlePacket)
    : await encodeSingleStream(readSamples(), gains ? 2 : scan.channelCount, handlePacket);
  if (Math.abs(packets.end_time - duration) > MAX_ENCODER_PADDING) {
    throw new Error(
      `the encoded audio lasts ${packets.end_time / SECOND} s: expected ${duration / SECOND} s`,
    );
  }
  const numberOfChannels =
    channelIndices?.length ?? Math.min(scan.channelCount, MAX_ENCODED_CHANNEL_COUNT);
  const format = { codec: ENCODED_CODEC, numberOfChannels, sampleRate: OPUS_SAMPLE_RATE };
  return { packets, decoderConfig: { ...format, description } };
}

/** Encodes and closes `samples` of `channelCount` channels, and returns the identification header. */
async function encodeSingleStream(
  samples: AsyncIterable<AudioSample>,
  channelCount: number,
  handlePacket: (packet: EncodedPacket) => void,
): Promise<AudioDecoderConfig["description"]> {
  const numberOfChannels = Math.min(channelCount, MAX_ENCODED_CHANNEL_COUNT);
  let description: AudioDecoderConfig["description"];
  const source = new AudioSampleSource({
    codec: ENCODED_CODEC,
    quality: new Quality({ bitrate: numberOfChannels * BIT_S_PER_CHANNEL }),
    transform: numberOfChannels < channelCount ? { numberOfChannels } : undefined,
    onEncodedPacket: (packet, metadata) => {
      description ??= metadata?.decoderConfig?.description;
      handlePacket(packet);
    },
  });
  const output = new Output({ format: new OggOutputFormat(), target: new NullTarget() });
  output.addAudioTrack(source);
  await output.start();
  for await (const sample of samples) {
    await source.add(sample);
    sample.close();
  }
  await output.finalize();
  return description;
}

/** Yields contiguous samples that cover exactly the film, each at its source's time. */
async function* alignSamples(
  { track, origin, startTime, endTime }: AudioInput,
  { times, sampleRate, channelCount }: AudioScan,
  duration: number,
): AsyncGenerator<AudioSample> {
  const toPosition = (time: number) => Math.round((time * sampleRate) / SECOND);
  const startPosition = toPosition(Math.max(startTime - origin, 0));
  const endPosition = toPosition(Math.min(duration, endTime - origin));
  let [position, index] = [0, 0];
  function* createSilence(targetPosition: number): Generator<AudioSample> {
    while (position < targetPosition) {
      const frameCount = Math.min(targetPosition - position, sampleRate);
      const [data, timestamp] = [
        new Float32Array(frameCount * channelCount),
        position / sampleRate,
      ];
      yield new AudioSample({
        data,
        format: "f32",
        numberOfChannels: channelCount,
        sampleRate,
        timestamp,
      });
      position += frameCount;
    }
  }
  for await (const sample of new AudioSampleSink(track).samples()) {
    let start = toPosition((times[index++] ?? Infinity) - origin);
    if (
      position > startPosition &&
      Math.abs(start - position) <= ALIGNMENT_TOLERANCE_S * sampleRate
    ) {
      start = position;
    }
    yield* createSilence(Math.min(Math.max(start, startPosition), endPosition));
    const end = Math.min(start + sample.numberOfFrames, endPosition);
    if (position < end) {
      const part = sample.trim(position - start, end - start);
      part.setTimestamp(position / sampleRate);
      yield part;
      position = end;
    }
    sample.close();
  }
  yield* createSilence(toPosition(duration));
}
