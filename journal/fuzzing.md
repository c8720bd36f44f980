# Coverage-guided fuzzing

## Problem

The decoders had seeded mutation tests only. Those stop at the first signature, hash or handshake, so the code behind such a check had
seen valid input only, although an owner can sign anything and any peer can complete a handshake.

## Choices

| Question | Options | Choice |
| --- | --- | --- |
| Runner | `cargo fuzz`; its compiler flags in a script | The script. `cargo install cargo-fuzz` failed on Rust 1.95 without `--locked`, and its sanitizers need a nightly compiler. The decoders have no `unsafe` code, so overflow checks matter more |
| Layout | A workspace of its own with a program per target; one workspace member | One member. A second lock file goes stale unnoticed, and Clippy now covers the targets. libFuzzer is behind a feature, so CI compiles no C++ |
| The private SCTP module | Export it; compile its source into the fuzz crate | The second. An export would also instrument tokio and the TLS stack |
| Seeds | Committed files; generated | Generated, so they follow the formats. A test requires each target to accept its seeds |

That test was written after the first run. It would have shown at once that the `metadata` target rejected everything: its fixture lacked
encrypted initialization data, and 4 million executions passed without ever opening a title. Only the `link` target, which unwraps
the same fixture, failed. Coverage went from 1,198 to 1,703 edges after the fix.

## Results

Two or three minutes per target, on one core of a busy machine:

| Target | Executions, millions | Edges | Target | Executions, millions | Edges |
| --- | --- | --- | --- | --- | --- |
| `message` | 10.3 | 3,412 | `revision` | 0.7 | 1,242 |
| `frame` | 6.1 | 2,218 | `store-file` | 9.0 | 275 |
| `description` | 4.0 | 490 | `record` | 9.6 | 357 |
| `sdp` | 3.1 | 544 | `pack` | 15.2 | 189 |
| `sctp` | 4.1 | 679 | `slice` | 21.5 | 243 |
| `link` | 2.6 | 1,830 | `subtitles` | 1.4 | 757 |
| `metadata` | 2.4 | 1,703 | `mp4` | 0.3 | 301 |
| `manifest` | 1.9 | 960 | | | |

We expected findings in the hand-written SCTP, and there were none. The one bug was in subtitles, and no panic: the target checks that
a converted document parses again. `{\an8}10:15:00 - 10:45:00` is text in an SRT file, but without its override it looks like a
mistyped timing line, so the upload succeeded and every download of that track failed. Escaping the digit in the writer would have
changed segment bytes and left saved titles broken. The parser now looks for mistyped timing lines only outside a WebVTT cue's text.

A second run, `fuzz/run 240` from the generated seeds, found nothing in 74.5 million executions of the 15 targets.

Not covered: DTLS, ICE and WebSocket framing, which are libraries', and sequences of valid messages into a router or tab.

## Wire version 3

`fuzz/run 20` ran 18 targets with a limit of 1 GiB each, for 13.4 million executions. Two targets are new: `owner-request` (1,489 edges) and
`router-sessions`, which sends sequences of messages to a router (5,853 edges). Two failed:

- `revision` expected an invalid revision to decode unchanged, but the decoder drops the stripes after an invalid one. The target now requires that it stays invalid.
- `subtitles` found a text with NUL bytes that converts, but whose result is refused as UTF-32. See
  [its entry](bugs/subtitle-with-nul-refused-later.md).

Not covered: sequences of messages into a tab, signed owner requests in a sequence, invitation links and the storefront's requests.

## Wire version 4

`fuzz/run 120` ran 22 targets. New are the range endpoint's requests and responses (3,714 and 4,224 edges), the segment layout (318), edge tokens, and
an owner's requests to a storefront (2,742), whose listing is then stored and published again.

That last target found the one bug. Only the parser of a price's text had the limit of 12 digits, which keeps the statement's sums within a database
integer, so a member's own program could publish any price. Listings and passes now share one check.

Not covered: HTTP and STUN framing, which are libraries', and viewers' requests to the storefront.
