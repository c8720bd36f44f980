// Encodes 5.1 sound as multistream Opus (RFC 7845, 5.1.1). Chromium's encoder takes at most two
// channels, so each stream has an encoder of its own, and their packets are joined.

import { type AudioSample, EncodedPacket } from "mediabunny";

/** Indices in the order left, right, center, low frequency, left and right surround. Pairs are first. */
const STREAMS = [
  { speakerIndices: [0, 1], bitrate: 96_000 },
  { speakerIndices: [4, 5], bitrate: 96_000 },
  { speakerIndices: [2], bitrate: 56_000 },
  { speakerIndices: [3], bitrate: 16_000 },
];

/** Mapping family 1, the counts of streams and of pairs, and each speaker's channel in Vorbis order. */
const CHANNEL_MAPPING = [1, 4, 2, 0, 4, 1, 2, 3, 5];

/** Offsets in the identification header. */
const CHANNEL_COUNT_OFFSET = 9;
const CHANNEL_MAPPING_OFFSET = 18;

/** A frame length from this on takes two bytes (RFC 6716, 3.2.1). */
const MIN_LONG_FRAME_LENGTH = 252;

/** Samples that wait for one encoder. */
const MAX_QUEUE_LENGTH = 8;

/** Returns `packet` in the self-delimiting framing of RFC 6716, appendix B. */
function delimitPacket({ data }: EncodedPacket): number[] {
  const [configuration = 0, ...frame] = data;
  if ((configuration & 3) !== 0) {
    throw new Error("this browser's Opus encoder put several frames in one packet");
  }
  const first = Math.min(frame.length, MIN_LONG_FRAME_LENGTH + (frame.length & 3));
  const rest = first < MIN_LONG_FRAME_LENGTH ? [] : [(frame.length - first) >> 2];
  return [configuration, first, ...rest, ...frame];
}

/**
 * Encodes and closes `samples`, and returns the identification header. `channelIndices` has the
 * channel of each speaker.
 */
export async function encodeSurround(
  samples: AsyncIterable<AudioSample>,
  sampleRate: number,
  channelIndices: number[],
  handlePacket: (packet: EncodedPacket) => void,
): Promise<Uint8Array> {
  let failure: Error | undefined;
  let resume: (() => void) | undefined;
  let header = new Uint8Array();
  const streams = STREAMS.map(({ speakerIndices, bitrate }) => {
    const packets: EncodedPacket[] = [];
    const encoder = new AudioEncoder({
      output: (chunk, metadata) => {
        const description = metadata?.decoderConfig?.description;
        header = description ? new Uint8Array(description as ArrayBuffer) : header;
        packets.push(EncodedPacket.fromEncodedChunk(chunk));
      },
      error: (cause) => {
        failure = new Error(`this browser's audio encoder failed (${cause.message})`);
        resume?.();
      },
    });
    encoder.ondequeue = () => resume?.();
    const format = { numberOfChannels: speakerIndices.length, sampleRate };
    encoder.configure({ ...format, codec: "opus", bitrate, bitrateMode: "variable" });
    return { speakerIndices, format, encoder, packets };
  });
  const joinPackets = () => {
    while (streams.every(({ packets }) => packets.length > 0)) {
      const parts = streams.flatMap(({ packets }) => packets.shift() ?? []);
      const last = parts.pop() as EncodedPacket;
      const data = new Uint8Array([...parts.flatMap(delimitPacket), ...last.data]);
      handlePacket(last.clone({ data }));
    }
  };
  try {
    for await (const sample of samples) {
      const { numberOfFrames, microsecondTimestamp: timestamp } = sample;
      for (const { speakerIndices, format, encoder } of streams) {
        const data = new Float32Array(speakerIndices.length * numberOfFrames);
        for (const [index, speakerIndex] of speakerIndices.entries()) {
          const planeIndex = channelIndices[speakerIndex] ?? speakerIndex;
          sample.copyTo(data.subarray(index * numberOfFrames), {
            planeIndex,
            format: "f32-planar",
          });
        }
        while (encoder.encodeQueueSize > MAX_QUEUE_LENGTH) {
          await new Promise<void>((resolve) => (resume = resolve));
        }
        const part = new AudioData({
          ...format,
          data,
          format: "f32-planar",
          numberOfFrames,
          timestamp,
        });
        encoder.encode(part);
        part.close();
      }
      sample.close();
      joinPackets();
    }
    await Promise.all(streams.map(({ encoder }) => encoder.flush()));
  } catch (error) {
    throw failure ?? error;
  } finally {
    streams.forEach(({ encoder }) => encoder.state === "closed" || encoder.close());
  }
  joinPackets();
  header = new Uint8Array([...header.subarray(0, CHANNEL_MAPPING_OFFSET), ...CHANNEL_MAPPING]);
  header[CHANNEL_COUNT_OFFSET] = channelIndices.length;
  return header;
}
