//! A generated film, and ffmpeg as the reference decoder.

use std::{
    fmt::Write,
    path::{Path, PathBuf},
    process::Command,
};

/// Text in the film's video stream, name, chapter titles and subtitles.
pub(crate) const CANARY: &str = "CANARY7f3a9c1e5b";

pub(crate) const CHAPTER_DURATION_S: usize = 8;
pub(crate) const FRAME_RATE: usize = 25;
const CHAPTER_COUNT: usize = 3;

/// H.264 with B-frames and a keyframe every 2 s, AAC, and three chapters.
pub(crate) struct Film {
    pub(crate) path: PathBuf,
    pub(crate) frames: Vec<String>,
}

impl Film {
    /// Also writes `en.vtt` and `fr.vtt` to `directory`.
    pub(crate) fn generate(directory: &Path) -> Self {
        let mut metadata = format!(";FFMETADATA1\ntitle=Film {CANARY}\n");
        for index in 0..CHAPTER_COUNT {
            let [start, end] = [index, index + 1].map(|index| index * CHAPTER_DURATION_S);
            let title = format!("Act {} {CANARY}", index + 1);
            write!(metadata, "[CHAPTER]\nTIMEBASE=1/1\nSTART={start}\nEND={end}\ntitle={title}\n")
                .unwrap();
        }
        let metadata_path = directory.join("metadata.txt");
        std::fs::write(&metadata_path, metadata).unwrap();
        for language in ["en", "fr"] {
            let document = create_subtitles(language, &[1, 2, 3]);
            std::fs::write(directory.join(format!("{language}.vtt")), document).unwrap();
        }
        let path = directory.join("film.mp4");
        let options = format!(
            "-i {{}} -f lavfi -i testsrc2=s=640x360:r={FRAME_RATE} -f lavfi -i sine=r=48000 -t {} \
             -c:v libx264 -preset superfast -maxrate 700k -bufsize 700k -g 50 -sc_threshold 0 -c:a aac \
             -bsf:v h264_metadata=sei_user_data=086f3693-b7b3-4f2c-9653-21492feee5b8+{CANARY} {{}}",
            CHAPTER_COUNT * CHAPTER_DURATION_S
        );
        run_program("ffmpeg", &options, &[&metadata_path, &path]);
        Self { frames: hash_frames("", &path), path }
    }

    /// Returns the hashes of the frames from `start_s` to `end_s`.
    pub(crate) fn get_frames(&self, start_s: usize, end_s: usize) -> &[String] {
        &self.frames[start_s * FRAME_RATE..end_s * FRAME_RATE]
    }
}

/// Returns the WebVTT document of the chapters with the given numbers: one cue each.
pub(crate) fn create_subtitles(language: &str, chapter_numbers: &[usize]) -> String {
    let mut document = "WEBVTT\n".to_owned();
    for number in chapter_numbers {
        let [start, end] = [1, 3].map(|offset| (number - 1) * CHAPTER_DURATION_S + offset);
        let text = format!("{language} {number} {CANARY}");
        write!(document, "\n00:00:{start:02}.000 --> 00:00:{end:02}.000\n{text}\n").unwrap();
    }
    document
}

/// Runs ffmpeg or ffprobe, with one of `paths` for each `{}`, and requires that it logs no error.
#[track_caller]
pub(crate) fn run_program(program: &str, options: &str, paths: &[&Path]) -> String {
    let mut paths = paths.iter();
    let arguments = options.split_whitespace().map(|option| match option {
        "{}" => paths.next().unwrap().as_os_str(),
        _ => option.as_ref(),
    });
    let output = Command::new(program).args(["-v", "error"]).args(arguments).output().unwrap();
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && stderr.is_empty(), "{program} {options}: {stderr}");
    String::from_utf8(output.stdout).unwrap()
}

/// Decodes a file or URL, audio included, and returns the hash of each video frame.
#[track_caller]
pub(crate) fn hash_frames(input_options: &str, input: &Path) -> Vec<String> {
    let options = format!(
        "{input_options} -i {{}} -map 0:v:0 -map 0:a:0? -fps_mode passthrough -f framemd5 -"
    );
    let table = run_program("ffmpeg", &options, &[input]);
    let video_rows = table.lines().filter(|line| line.starts_with("0,"));
    video_rows.map(|line| line.split(',').nth(5).unwrap().trim().to_owned()).collect()
}

/// Returns the codec name of each stream.
pub(crate) fn list_streams(path: &Path) -> Vec<String> {
    let table = run_program("ffprobe", "-show_entries stream=codec_name -of csv=p=0 {}", &[path]);
    table.split_whitespace().map(|line| line.trim_end_matches(',').to_owned()).collect()
}
