# Swedish and Irish tracks of a MOV file got other languages

**Found by** a model-run review, and confirmed with ffmpeg 5.1.

**Symptom.** The tracks had the languages `sve` and `iri`, which ISO 639-3 assigns to Serili and Rigwe.

**Cause.** Those are ffmpeg's names for the Macintosh language codes 5 and 35.

**Fix.** Packaging version 3 takes the language from the track's header if ffmpeg names another one or none. That also affects Sami,
Moldavian, Flemish and Mongolian.

**Cost.** `--revision-of` adds `subtitle:swe` beside a `subtitle:sve` that an earlier release saved, and can do the same with an audio
track. `--remove-track` drops the old one.

**Test.** `version_3_reads_the_macintosh_languages_that_ffmpeg_misnames`.
