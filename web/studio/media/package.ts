// Turns a film, an audio file or a subtitle file into segmented tracks.

import {
  ADTS,
  asc,
  CustomSource,
  FLAC,
  Input,
  type InputAudioTrack,
  type InputFormat,
  type InputTrack,
  MATROSKA,
  MP3,
  MP4,
  OGG,
  prefer,
  QTFF,
  WAVE,
  WEBM,
} from "mediabunny";

import {
  AudioStreams,
  checkBaseLayer,
  checkVideoFormat,
  checkWaveLength,
  checkZeroFill,
  type ContainerView,
  countMatroskaTracks,
  declareH264Format,
  declareVp9Matrix,
  FilmPlanner,
  getDefaultMatrix,
  type InputFile,
  listDisabledTracks,
  needsConversion,
  readContainer,
  removeH264ParameterSet,
  SubtitleStreams,
  TrackSet,
} from "../../generated/studio";
import { describeCopyFailure } from "../failures";
import { addAudioTrack, CHANNEL_COUNTS } from "./audio";
import { isHdr } from "./color-space";
import {
  copyPackets,
  describeStream,
  getContainerId,
  INVENTORY_VERSION,
  type PackagingContext,
  type PacketRewriter,
  SECOND,
  toMicroseconds,
} from "./packets";
import { FilmEncoder } from "./video-encoder";
import { type VideoScan, VideoSource } from "./video-source";

declare class FileReaderSync {
  readAsText(blob: Blob, encoding: string): string;
}

const MATROSKA_FORMATS: InputFormat[] = [MATROSKA, WEBM];
const FILM_FORMATS = [MP4, QTFF, ...MATROSKA_FORMATS];
const AUDIO_FORMATS = [...FILM_FORMATS, WAVE, FLAC, OGG, MP3, ADTS];

const MAX_DURATION_S = 24 * 3600;
const MAX_SUBTITLE_FILE_LENGTH = 64 << 20;

/** Audio that exceeds the video by more than these extends the film. */
const MAX_AUDIO_LEAD = SECOND / 4;
const MAX_AUDIO_TAIL = SECOND / 10;

/** A muxer may round an edit's media time differently from the first frame's. */
const EDIT_START_TOLERANCE = SECOND / 1000;

/** A file whose streams are this much shorter than it declares is truncated. */
const MAX_MISSING_DURATION = SECOND;

type Container = ContainerView & { packagingVersion: number };

export interface TrackFile {
  kind: "subtitle" | "audio";
  language: string;
  file: File;
  /** Of subtitles that have no byte order mark. */
  encoding: string;
}

function openInput(
  { packagingVersion }: PackagingContext,
  file: File,
  hashed: InputFile,
  formats: InputFormat[],
): Input {
  // The demuxer omits a disabled track, and mkvmerge disables those that an MP4 does not start with.
  const disabled = packagingVersion >= 3 ? listDisabledTracks(hashed) : [];
  const flagOffsets = disabled.map((track) => track.flag_offset);
  const read = (start: number, end: number) => {
    const bytes = hashed.readRange(start, end);
    for (const offset of flagOffsets.filter((offset) => offset >= start && offset < end)) {
      bytes[offset - start] = 1;
    }
    return bytes;
  };
  const source = new CustomSource({
    getSize: () => file.size,
    read,
    prefetchProfile: "fileSystem",
  });
  return new Input({ source, formats });
}

/** Of equal candidates, the demuxer would prefer the densest, and the command line takes the first. */
function findVideoTrack(input: Input, packagingVersion: number) {
  return packagingVersion < INVENTORY_VERSION
    ? input.getPrimaryVideoTrack()
    : input.getPrimaryVideoTrack({
        sortBy: async (track) => [
          prefer((await track.getDisposition()).default),
          prefer(!(await track.hasOnlyKeyPackets())),
          asc(track.number),
        ],
      });
}

function findMovieTrack(container: Container | undefined, track: InputTrack) {
  return container?.tracks.find(
    ({ id }) => id === getContainerId(track, container.packagingVersion),
  );
}

/** Returns the source time from which an edit list hides `track`. */
function getEditEnd(container: Container | undefined, track: InputTrack): number {
  const entry = findMovieTrack(container, track);
  if ((entry?.edit_count ?? 0) > 1) {
    throw new Error("it has cuts that exist only in its edit list");
  } else if (entry?.has_speed_change) {
    throw new Error("it has a speed change that exists only in its edit list");
  }
  return entry?.end_time ?? Infinity;
}

/** Returns the source time until which an edit list hides `track`. */
async function getEditStart(container: Container | undefined, track: InputTrack) {
  const time = findMovieTrack(container, track)?.start_time ?? 0;
  // The demuxer rounds a delay to the track's ticks, which must not hide the first frame.
  const halfTick = SECOND / 2 / (await track.getTimeResolution());
  return Math.max(track.isVideoTrack() ? time - halfTick - EDIT_START_TOLERANCE : time, 0);
}

/** Returns the source time of the first packet that no edit list hides. */
async function getStart(container: Container | undefined, track: InputTrack): Promise<number> {
  const firstTime = toMicroseconds(await track.getFirstTimestamp());
  return firstTime >= (await getEditStart(container, track))
    ? firstTime
    : (findMovieTrack(container, track)?.start_time ?? 0);
}

/** Throws if the end of the file is missing or zeros. */
function noteZeroFill(context: PackagingContext, hashed: InputFile) {
  const note = checkZeroFill(hashed, context.packagingVersion);
  if (note !== undefined) {
    context.notes.push(note);
  }
}

function checkDeclaredEnd(actualEnd: number, declaredS: number): void {
  if (actualEnd < toMicroseconds(declaredS) - MAX_MISSING_DURATION) {
    throw new Error(
      `it is incomplete: it ends after ${Math.round(actualEnd / SECOND)} of ${Math.round(declaredS)} s`,
    );
  }
}

export async function packageFilm(
  context: PackagingContext,
  file: File,
  hashed: InputFile,
  checkQuota: (length: number) => void,
): Promise<{ tracks: TrackSet; thumbnail?: Blob }> {
  const { spool, progress, notes, packagingVersion } = context;
  const input = openInput(context, file, hashed, FILM_FORMATS);
  if (!(await input.canRead())) {
    throw new Error("it is not an MP4, MOV, MKV or WebM file");
  }
  const videoTrack = await findVideoTrack(input, packagingVersion);
  if (videoTrack === null) {
    throw new Error("it has no video, or is incomplete");
  }
  const declaredS = (await input.getDurationFromMetadata([videoTrack])) ?? 0;
  if (declaredS > MAX_DURATION_S) {
    throw new Error("it is longer than 24 hours");
  }
  const video = await VideoSource.open(videoTrack, packagingVersion);
  const isMatroska = MATROSKA_FORMATS.includes(await input.getFormat());
  if (packagingVersion >= INVENTORY_VERSION) {
    checkBaseLayer(hashed, isMatroska, getContainerId(videoTrack));
  }
  const audioStreams = new AudioStreams(hashed, isMatroska);
  const audioTracks = await listAudioTracks(input, hashed, notes, packagingVersion, audioStreams);
  noteZeroFill(context, hashed);
  const container = { ...readContainer(hashed, isMatroska, packagingVersion), packagingVersion };
  const subtitles = new SubtitleStreams(hashed, isMatroska);
  const { aperture, display_size: displaySize } = findMovieTrack(container, videoTrack) ?? {};
  if (
    packagingVersion >= 3 &&
    (container.is_cropped || (aperture && !(await video.adoptFrameSize(aperture.visible_size))))
  ) {
    throw new Error("it has a crop that exists only in its container");
  }
  if (displaySize) {
    await video.adoptDisplaySize(displaySize);
  }
  await noteUnlistedAudio(context, input, hashed);
  const editStart = await getEditStart(container, videoTrack);
  const editEnd = getEditEnd(container, videoTrack);
  const scan = await spool.runStep("scan-video", () => video.scan(editStart, editEnd, progress));

  const videoEnd = Math.min(scan.packets.end_time, editEnd);
  let [origin, end] = [scan.frameTimes[0] ?? 0, videoEnd];
  for (const track of audioTracks) {
    const audioStart = await getStart(container, track);
    const audioEnd = Math.min(
      toMicroseconds(await track.computeDuration()),
      getEditEnd(container, track),
    );
    origin = audioStart < origin - MAX_AUDIO_LEAD ? audioStart : origin;
    end = audioEnd > end + MAX_AUDIO_TAIL ? audioEnd : end;
  }
  const starts = await Promise.all(audioTracks.map((track) => getStart(container, track)));
  // MP4 declares the duration of each stream, and Matroska that of the longest.
  const actualEnd = container.tracks.length > 0 ? scan.packets.end_time : end;
  const hasOtherStreams =
    subtitles.getCount() > 0 || (await input.getTracks()).length > 1 + audioTracks.length;
  if (!(hasOtherStreams && container.is_complete_matroska)) {
    checkDeclaredEnd(actualEnd, declaredS);
  }
  const tag = (await input.getMetadataTags()).title?.trim() ?? "";
  const name = tag === "" ? file.name.replace(/(?<=.)\.[^.]*$/, "") : tag;
  const planner = new FilmPlanner(
    {
      name,
      origin,
      audio_start: Math.min(origin, ...starts),
      duration: end - origin,
      frame_times: scan.frameTimes,
      size: video.size,
      chapters: container.chapters,
      packaging_version: packagingVersion,
    },
    spool.file,
  );
  const format = video.describeFormat(scan);
  const encoder = new FilmEncoder(context, video, planner, {
    frameRate: planner.getMeanFrameRate(),
    needsConversion: scan.hasOtherPixelFormat === true || needsConversion(format),
  });

  let tracks;
  let [videoOffset, isCopied] = [spool.length, true];
  try {
    if (end > videoEnd) {
      throw new Error("it ends before the audio");
    }
    checkVideoFormat(format, packagingVersion);
    tracks = await copyVideo(context, planner, video, scan, origin, packagingVersion);
    notes.unshift("Video: copied without loss.");
  } catch (error) {
    const cause = describeCopyFailure(error);
    tracks = planner.planEncoding();
    [videoOffset, isCopied] = [spool.length, false];
    const { main } = planner.listTargets(tracks, isCopied);
    await encoder.addTracks(tracks, [main], "Encoding the video");
    notes.unshift(`Video: re-encoded at ${main.size.join("x")}, because ${cause}.`);
  }
  checkQuota(spool.length - videoOffset);
  audioStreams.recordStreams(tracks);
  for (const [index, track] of audioTracks.entries()) {
    const labels = audioStreams.describeStream(getContainerId(track));
    // Earlier versions numbered only the streams that they saved.
    if (packagingVersion < INVENTORY_VERSION) {
      labels.name = index === 0 ? "audio" : `audio:${index + 1}`;
    }
    await addAudioTrack(context, tracks, {
      file: hashed,
      track,
      labels,
      origin,
      startTime: await getEditStart(container, track),
      endTime: getEditEnd(container, track),
    });
  }
  noteAudioLead(context, "Audio", tracks.getAudioLead());
  const { renditions } = planner.listTargets(tracks, isCopied);
  await encoder.addTracks(tracks, renditions, "Encoding smaller sizes");
  if (isHdr(video.config.colorSpace)) {
    notes.push(
      isCopied
        ? "Video: keeps its HDR, and its other sizes are tone-mapped to SDR."
        : "Video: tone-mapped to SDR. The command line keeps HDR that it has to re-encode.",
    );
  }
  const shownCount = scan.packets.times.filter(
    (time) => time >= editStart && time < editEnd,
  ).length;
  if (shownCount > scan.frameTimes.length) {
    notes.push(`Video: ${shownCount - scan.frameTimes.length} undecodable frames were left out.`);
  }
  for (const track of await input.getVideoTracks()) {
    if (track !== videoTrack) {
      notes.push(`Video stream ${track.number}: left out, because a film has only one.`);
    }
  }
  const unlistedCount =
    (countMatroskaTracks(hashed)[0] ?? 0) - (await input.getVideoTracks()).length;
  if (unlistedCount > 0) {
    notes.push(`Video streams: ${unlistedCount} left out as disabled or compressed.`);
  }
  if (container.omitted_chapter_count > 0) {
    notes.push(
      `Chapters: ${container.omitted_chapter_count} left out as hidden or outside the default edition's top level.`,
    );
  }
  if (container.is_ordered) {
    notes.push("Chapters: the ordered edition's cuts and order were not applied.");
  }
  for (let ratio; (ratio = subtitles.readPackets()) !== undefined;) {
    await progress.report("Reading the subtitles", ratio);
  }
  notes.push(...subtitles.addTracks(tracks, origin));
  planner.free();
  input.dispose();
  return { tracks, thumbnail: scan.thumbnail };
}

/** Throws the reason why the video must be encoded. */
async function copyVideo(
  context: PackagingContext,
  planner: FilmPlanner,
  video: VideoSource,
  scan: VideoScan,
  origin: number,
  packagingVersion: number,
): Promise<TrackSet> {
  const { track } = video;
  const tracks = planner.planCopy(scan.packets);
  const codec = (await track.getCodec()) ?? "avc";
  const { decoderConfig = video.config, rewritePacket } =
    packagingVersion >= 3 ? await planFormatDeclaration(video, scan) : {};
  const packets = await copyPackets(context, track, origin, tracks.getDuration(), rewritePacket);
  planner.addCopiedVideo(
    tracks,
    await describeStream(context.spool, packets, { type: "video", codec, decoderConfig }),
  );
  return tracks;
}

/** Firefox reads the colors and the aspect ratio only from the bitstream. */
async function planFormatDeclaration(
  video: VideoSource,
  scan: VideoScan,
): Promise<{ decoderConfig?: VideoDecoderConfig; rewritePacket?: PacketRewriter }> {
  const { track, config } = video;
  const [codec, format] = [await track.getCodec(), video.describeFormat(scan)];
  if (codec === "avc") {
    const { num, den } = video.pixelRatio;
    const original = config.description as Uint8Array;
    const description = declareH264Format(original, format, num, den);
    if (description !== undefined) {
      return {
        decoderConfig: { ...config, description },
        rewritePacket: (data) => removeH264ParameterSet(original, data),
      };
    }
  }
  const isBt709 = format.matrix === "bt709" && getDefaultMatrix(...format.size) === "bt709";
  return codec === "vp9" && !isBt709
    ? { rewritePacket: (data) => declareVp9Matrix(data, format.matrix) }
    : {};
}

/**
 * Returns the streams that the browser can decode, the default one first. A file that is no
 * container of films has no `streams`.
 */
async function listAudioTracks(
  input: Input,
  hashed: InputFile,
  notes: string[],
  packagingVersion: number,
  streams: AudioStreams | undefined,
) {
  const disabled = listDisabledTracks(hashed);
  const isEnabled = (track: InputTrack) =>
    disabled.every(({ id }) => id !== getContainerId(track, packagingVersion));
  const sortBy =
    streams && packagingVersion >= INVENTORY_VERSION
      ? (track: InputAudioTrack) => asc(streams.describeStream(getContainerId(track)).number)
      : undefined;
  const primary =
    (await input.getPrimaryAudioTrack({ filter: isEnabled, sortBy })) ??
    (await input.getPrimaryAudioTrack({ sortBy }));
  const tracks = [];
  for (const track of await input.getAudioTracks({ sortBy })) {
    const codec = (await track.getCodec()) ?? String(await track.getInternalCodecId());
    const channelCount = await track.getNumberOfChannels();
    const noteOmission = (cause: string) =>
      notes.push(`Audio stream ${track.number}: left out, because ${cause}.`);
    if (track !== primary && !isEnabled(track) && !CHANNEL_COUNTS.includes(channelCount)) {
      noteOmission(`it is disabled and has ${channelCount} channels`);
    } else if (await track.canDecode()) {
      tracks.push(track);
    } else if (track === primary) {
      throw new Error(`this browser cannot decode its audio (${codec})`);
    } else {
      noteOmission(`this browser cannot decode ${codec}`);
    }
  }
  return tracks.sort((first, second) => Number(second === primary) - Number(first === primary));
}

function noteAudioLead({ notes }: PackagingContext, subject: string, lead: number): void {
  if (lead > 0) {
    const leadS = (lead / SECOND).toFixed(3);
    notes.push(`${subject}: the ${leadS} s before the first frame were left out.`);
  }
}

/** Throws if the demuxer has omitted every audio stream. */
async function noteUnlistedAudio(
  { notes, packagingVersion }: PackagingContext,
  input: Input,
  hashed: InputFile,
): Promise<void> {
  const listedCount = (await input.getAudioTracks()).length;
  const unlistedCount = (countMatroskaTracks(hashed)[1] ?? 0) - listedCount;
  if (unlistedCount > 0 && listedCount === 0 && packagingVersion >= 3) {
    throw new Error("its container compresses or encrypts its audio");
  } else if (unlistedCount > 0) {
    notes.push(`Audio streams: ${unlistedCount} left out as disabled, compressed or encrypted.`);
  }
}

export async function addTrackFile(
  context: PackagingContext,
  tracks: TrackSet,
  { kind, language, file, encoding }: TrackFile,
  hashFile: () => Promise<InputFile>,
): Promise<void> {
  if (!TrackSet.isLanguageTag(language)) {
    throw new Error(`${language} is not a language tag such as en or pt-BR`);
  }
  if (kind === "subtitle") {
    context.notes.push(tracks.addSubtitles(language, readSubtitles(file, encoding)));
    noteAudioLead(context, "Subtitles", tracks.getAudioLead());
    return;
  }
  const hashed = await hashFile();
  const input = openInput(context, file, hashed, AUDIO_FORMATS);
  const format = (await input.canRead()) ? await input.getFormat() : undefined;
  const streams =
    format && FILM_FORMATS.includes(format)
      ? new AudioStreams(hashed, MATROSKA_FORMATS.includes(format))
      : undefined;
  const { packagingVersion } = context;
  const [track, ...others] = format
    ? await listAudioTracks(input, hashed, context.notes, packagingVersion, streams)
    : [];
  if (format === undefined || track === undefined) {
    throw new Error("it is not a WAV, FLAC, MP3, AAC or Opus file");
  }
  noteZeroFill(context, hashed);
  checkWaveLength(hashed);
  // The other formats declare no duration, or one that also covers other streams.
  if (format === FLAC || format === MP3) {
    const declaredS = (await input.getDurationFromMetadata([track])) ?? 0;
    const actualEnd = toMicroseconds(await track.computeDuration());
    // A trimmed copy can keep the header of its source.
    if (actualEnd < tracks.getDuration() - MAX_MISSING_DURATION) {
      checkDeclaredEnd(actualEnd, declaredS);
    }
  }
  await noteUnlistedAudio(context, input, hashed);
  const container =
    format === MP4 || format === QTFF
      ? { ...readContainer(hashed, false, packagingVersion), packagingVersion }
      : undefined;
  const [startTime, endTime] = [await getEditStart(container, track), getEditEnd(container, track)];
  const start = await getStart(container, track);
  let [origin, lead] = [start, tracks.getAudioLead()];
  if (FILM_FORMATS.includes(format)) {
    // The sound keeps its distance from the file's own picture, or else from its time 0.
    const videoTrack = await input.getPrimaryVideoTrack();
    const pictureStart = videoTrack ? await getStart(container, videoTrack) : 0;
    lead = videoTrack ? 0 : lead;
    // A start after the film's end is a time of day or a timecode, not a delay.
    if (start >= pictureStart - MAX_AUDIO_LEAD && start - pictureStart < tracks.getDuration()) {
      origin = pictureStart;
    }
  }
  origin += lead;
  const labels = { name: `audio:${language}`, language, title: undefined };
  await addAudioTrack(context, tracks, { file: hashed, track, labels, origin, startTime, endTime });
  noteAudioLead(context, "Audio", lead);
  for (const { number } of others) {
    context.notes.push(`Audio stream ${number}: left out, because a file provides one track.`);
  }
  const [actualS, expectedS] = [
    (await track.computeDuration()) - origin / SECOND,
    tracks.getDuration() / SECOND,
  ];
  if (Math.abs(actualS - expectedS) > 1) {
    context.notes.push(
      `Its ${actualS.toFixed(1)} s were cut or padded to the film's ${expectedS.toFixed(1)} s.`,
    );
  }
}

function readSubtitles(file: File, encoding: string): string {
  if (file.size > MAX_SUBTITLE_FILE_LENGTH) {
    throw new Error(`it is larger than ${MAX_SUBTITLE_FILE_LENGTH} bytes`);
  }
  const text = new FileReaderSync().readAsText(file, encoding);
  // Text with NUL after its colons goes to the parser, which names its encoding.
  const lineIndex = text.includes(":\0")
    ? -1
    : text.split("\n").findIndex((line) => line.includes("\ufffd"));
  if (lineIndex >= 0) {
    throw new Error(
      `line ${lineIndex + 1} is not valid ${encoding}: choose its text encoding, or save it as UTF-8`,
    );
  }
  return text;
}
