# Chunk encryption

## Problem

Encryption must be deterministic, so that devices and revisions deduplicate, and misuse-resistant, because a revision puts
other plaintext under the same chunk key. Decryption runs in the viewer's wasm, between a seek and its first frame.

## Options

Decryption of 1 MiB buffers, MB/s on one core of a busy AMD EPYC, three runs; wasm with simd128 in Node.js 20.

| Scheme | Native | wasm | ms per MiB in wasm | Misuse-resistant |
| --- | --- | --- | --- | --- |
| AES-256-GCM-SIV (RustCrypto) | 1,845-1,933 | 60-61 | 17 | yes |
| XChaCha20-Poly1305 | 871-900 | 361-419 | 2.8 | no |
| **SIV of keyed BLAKE3 and XChaCha20** | 940-968 | 248-251 | 4.2 | yes |
| SIV of keyed BLAKE3 with BLAKE3's output as the keystream | 2,974-3,235 | 364-376 | 2.8 | yes |

- AES-GCM-SIV is the standard answer, but wasm has no AES instructions. It would add 13 ms per MiB to every first frame,
  and 50 ms in all for a 3 MiB segment.
- XChaCha20-Poly1305 is safe here only with a nonce that is a keyed hash of the plaintext. That is SIV plus a redundant
  Poly1305 tag. A decryptor that skips the nonce check saves 1.4 ms per MiB, and loses the commitment to the key.
- BLAKE3 as the stream cipher is the fastest, and would gain 1.4 ms per MiB in a browser. That is under 1% of a seek, and
  native encryption already runs on several threads. We kept a widely analyzed cipher with implementations in every language.

## Result

The third row. We expected it to match XChaCha20-Poly1305 in wasm; it is a third slower.

The associated data is the segment index only. The track enters through the key, by name, because a track's index changes
when a revision adds another track, and its chunks must still deduplicate.

The test vectors were checked once against a second implementation in Python (the `blake3` and `pycryptodome` packages,
with schoolbook field arithmetic): keys, chunk, proof, root, signature and parity agreed.
