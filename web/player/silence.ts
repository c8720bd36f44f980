// Chromium loads no media in a hidden page until that page has played some.

const SAMPLE_RATE_HZ = 8000;
const SAMPLE_COUNT = SAMPLE_RATE_HZ / 4;

/** Returns a WAV file of 16-bit mono silence. */
function createSilentClip(): Blob {
  const samples = new Int16Array(SAMPLE_COUNT);
  const [pcmFormat, channelCount, sampleBytes] = [1, 1, samples.BYTES_PER_ELEMENT];
  const body = new Blob([
    "WAVEfmt ",
    Uint32Array.of(16),
    Uint16Array.of(pcmFormat, channelCount),
    Uint32Array.of(SAMPLE_RATE_HZ, SAMPLE_RATE_HZ * sampleBytes),
    Uint16Array.of(sampleBytes, 8 * sampleBytes),
    "data",
    Uint32Array.of(samples.byteLength),
    samples,
  ]);
  return new Blob(["RIFF", Uint32Array.of(body.size), body], { type: "audio/wav" });
}

/** Lets the page start a film later while it is hidden. Requires a user's gesture. */
export function playSilence(): void {
  const audio = new Audio(URL.createObjectURL(createSilentClip()));
  audio.onended = () => URL.revokeObjectURL(audio.src);
  // The film still starts in a visible page.
  audio.play().catch(() => undefined);
}
