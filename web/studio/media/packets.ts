// Tables of encoded packets, and the MP4 headers that describe their streams.

import {
  BufferTarget,
  type AudioCodec,
  EncodedAudioPacketSource,
  EncodedPacket,
  EncodedPacketSink,
  EncodedVideoPacketSource,
  type InputTrack,
  Mp4OutputFormat,
  Output,
  type VideoCodec,
} from "mediabunny";

import type { PacketTable, SpooledStream } from "../../generated/studio";
import type { ProgressReporter } from "../progress";
import type { Spool } from "../spool";

/** Microseconds, the unit of every time in this directory unless its name says otherwise. */
export const SECOND = 1_000_000;

export interface PackagingContext {
  spool: Spool;
  progress: ProgressReporter;
  /** One line for the uploader about each stream. */
  notes: string[];
  /** Of the rules to apply. A repair needs those of the saved title. */
  packagingVersion: number;
}

export function toMicroseconds(seconds: number): number {
  return Math.round(seconds * SECOND);
}

export function createPacketTable(): PacketTable {
  return { times: [], lengths: [], is_key: [], offsets: [], end_time: 0 };
}

export function addPacket(table: PacketTable, packet: EncodedPacket, offset = 0, origin = 0): void {
  const time = toMicroseconds(packet.timestamp) - origin;
  table.times.push(time);
  table.lengths.push(packet.byteLength);
  table.is_key.push(packet.type === "key");
  table.offsets.push(offset);
  table.end_time = Math.max(table.end_time, time + toMicroseconds(packet.duration));
}

export function joinPacketTables(tables: PacketTable[]): PacketTable {
  return {
    times: tables.flatMap((table) => table.times),
    lengths: tables.flatMap((table) => table.lengths),
    is_key: tables.flatMap((table) => table.is_key),
    offsets: tables.flatMap((table) => table.offsets),
    end_time: tables.at(-1)?.end_time ?? 0,
  };
}

export type PacketRewriter = (data: Uint8Array) => Uint8Array;

/** Appends the packets of `track` to the spool, and returns them in film time. */
export function copyPackets(
  { spool, progress }: PackagingContext,
  track: InputTrack,
  origin: number,
  duration: number,
  rewritePacket?: PacketRewriter,
): Promise<PacketTable> {
  return spool.runStep(`${rewritePacket ? "rewrite" : "copy"}-${track.id}`, async () => {
    const table = createPacketTable();
    for await (const original of new EncodedPacketSink(track).packets()) {
      const packet = rewritePacket
        ? original.clone({ data: rewritePacket(original.data) })
        : original;
      addPacket(table, packet, spool.append(packet.data), origin);
      await progress.report(`Preparing the ${track.type}`, table.end_time / duration);
    }
    return table;
  });
}

/** The first packaging version whose streams are those of the command line. */
export const INVENTORY_VERSION = 6;

/**
 * Returns the ID that `track` has in its MP4 or Matroska file, which the demuxer has only as a private
 * field. Its `id` counts just the tracks that it lists, and earlier versions took that for the file's.
 */
export function getContainerId(track: InputTrack, packagingVersion = INVENTORY_VERSION): number {
  const { _backing: backing } = track as unknown as {
    _backing: { internalTrack?: { id: number } };
  };
  return (
    (packagingVersion >= INVENTORY_VERSION ? backing.internalTrack?.id : undefined) ?? track.id
  );
}

type StreamFormat =
  | { type: "video"; codec: VideoCodec; decoderConfig: VideoDecoderConfig }
  | { type: "audio"; codec: AudioCodec; decoderConfig: AudioDecoderConfig };

function readFirstPacket(spool: Spool, packets: PacketTable): Uint8Array {
  const data = new Uint8Array(packets.lengths[0] ?? 0);
  spool.file.readExact(packets.offsets[0] ?? 0, data);
  return data;
}

/** Muxes the first packet, whose bytes are `data`, so that the library writes the stream's sample description. */
export async function describeStream(
  spool: Spool,
  packets: PacketTable,
  format: StreamFormat,
  data = readFirstPacket(spool, packets),
): Promise<SpooledStream> {
  const [packet, target] = [new EncodedPacket(data, "key", 0, 1), new BufferTarget()];
  const output = new Output({ format: new Mp4OutputFormat({ fastStart: "fragmented" }), target });
  if (format.type === "video") {
    const source = new EncodedVideoPacketSource(format.codec);
    output.addVideoTrack(source);
    await output.start();
    await source.add(packet, format);
  } else {
    const source = new EncodedAudioPacketSource(format.codec);
    output.addAudioTrack(source);
    await output.start();
    await source.add(packet, format);
  }
  await output.finalize();
  return { initialization: new Uint8Array(target.buffer ?? new ArrayBuffer()), packets };
}
