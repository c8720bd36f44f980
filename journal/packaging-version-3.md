# Packaging version 3

A repair needs the chunks that were saved, so a fix that changes the bytes of an acceptable film applies only from
version 3: colors and aspect ratio in the bitstream, the container's colors and crop, the rate of renditions, the
tolerance of a constant frame rate, trimmed sound before the start, and a dub's origin within 25 ms. A fix that changes
only wrong tracks applies to every version, because `edit` keeps a title's version and must replace them.

To check this, we packaged 21 generated sources of 45 s with the code of 0.2.0, and with version 2 of the new code: MP4,
MOV, MKV, WebM, AVI, FLV, ASF, Ogg, MXF, MPEG-TS and MPEG-PS, including trimmed, joined, damaged, open-GOP and
intra-refresh ones, each with a rendition. With ffmpeg 5.1, all headers and segments were identical.

Studio repairs a title with the version of its latest revision, and otherwise uses the current one.

The edit lists and cue boundaries of embedded subtitles also depend on the version, although only wrong tracks change:
those tracks share packs with the picture, and only `upload --revision-of`, which uses the current version, replaces them.

So do Studio's channel layouts, disabled Matroska chapters and the refusal of an SEI rotation. To check this, we saved
generated sources with these properties, a late picture or a small rendition: 10 revisions with the command line of
0.1.0, 11 with that of 0.2.0, and 6 with Studio 0.2.0. After an upgrade and the deletion of every pack, repeating the
commands made all 21 old links download, and Studio reported the lost parts of all 6 films as restored.
