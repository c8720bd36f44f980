//! The demo's film and poster.

use std::{ffi::OsString, fmt::Write, path::Path, process::Stdio};

use anyhow::{Context, ensure};
use tokio::process::Command;

const DURATION_S: u32 = 60;
const CHAPTER_TITLES: [&str; 3] = ["Dusk", "Night", "Dawn"];
const CUE_INTERVAL_S: usize = 4;
const SUBTITLES: [(&str, &str); 2] = [("en", "Chapter"), ("fr", "Chapitre")];

const DESCRIPTION: &str = "A minute of drifting colour in three chapters, generated on this \
    machine. It is stored encrypted in twelve tabs, none of which can decrypt it.";

/// Moving colours with a seconds counter, and a quiet chord.
const SOURCE_OPTIONS: &str = "-f lavfi \
    -i gradients=s=160x90:r=25:n=4:c0=0x14213d:c1=0x7b2d4e:c2=0xf2b04a:c3=0x0b3c49:seed=7:speed=0.004 \
    -f lavfi -i testsrc=s=640x360:r=25 \
    -f lavfi -i aevalsrc=0.03*(sin(1382*t)+sin(1741*t)+sin(2071*t))*(1+sin(t)):s=48000 \
    -i chapters.txt -map_metadata 3 -map 2:a -filter_complex \
    [0]format=yuv420p,scale=960:540,noise=c0s=6[back];[1]crop=144:88:444:136[clock];[back][clock]overlay=792:24 \
    -c:v libx264 -preset ultrafast -crf 22 -g 50 -c:a aac -metadata:s:a language=eng";

pub(super) struct Film {
    pub(super) upload_arguments: Vec<OsString>,
    pub(super) publish_arguments: Vec<OsString>,
    pub(super) duration_s: f64,
    /// Bytes.
    pub(super) length: u64,
}

async fn run_program(command: &mut Command) -> anyhow::Result<String> {
    let program = command.as_std().get_program().display().to_string();
    let output = command.stdin(Stdio::null()).kill_on_drop(true).output().await;
    let output = output.with_context(|| format!("cannot run {program}; install ffmpeg"))?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}

fn create_ffmpeg_command(directory: &Path, options: &str) -> Command {
    let mut command = Command::new("ffmpeg");
    command.current_dir(directory).args(["-v", "error"]).args(options.split_whitespace());
    command
}

/// Returns the arguments for the film at `path`, and writes a poster for it to `directory`.
pub(super) async fn describe_film(path: &Path, directory: &Path) -> anyhow::Result<Film> {
    let length = path.metadata().with_context(|| format!("cannot read {path:?}"))?.len();
    let path = std::path::absolute(path)?;
    let mut probe = Command::new("ffprobe");
    probe.args("-v error -show_entries format=duration -of csv=p=0".split(' ')).arg(&path);
    let duration = run_program(&mut probe).await.context("the film is not readable video")?;
    let duration_s: f64 = duration.trim().parse().unwrap_or(0.0);

    let mut poster = create_ffmpeg_command(directory, &format!("-ss {} -i", duration_s / 3.0));
    let filters = "scale=480:720:force_original_aspect_ratio=increase,crop=480:720";
    poster.arg(&path).args(["-vf", filters, "-frames:v", "1", "-q:v", "3", "poster.jpg"]);
    run_program(&mut poster).await.context("cannot decode a frame of the film")?;
    // A film that is one still picture has no frame at that time.
    let poster_path = Some(directory.join("poster.jpg")).filter(|path| path.exists());
    let publish_arguments =
        poster_path.into_iter().flat_map(|path| ["--poster".into(), path.into()]);
    let publish_arguments = publish_arguments.collect();
    Ok(Film { upload_arguments: vec![path.into()], publish_arguments, duration_s, length })
}

pub(super) async fn generate_film(directory: &Path) -> anyhow::Result<Film> {
    let chapter_s = DURATION_S / CHAPTER_TITLES.len() as u32;
    let mut chapters = ";FFMETADATA1\ntitle=Slow Light\n".to_owned();
    for (index, title) in (0..).zip(CHAPTER_TITLES) {
        let (start, end) = (index * chapter_s, (index + 1) * chapter_s);
        write!(chapters, "[CHAPTER]\nTIMEBASE=1/1\nSTART={start}\nEND={end}\ntitle={title}\n")?;
    }
    std::fs::write(directory.join("chapters.txt"), chapters)?;
    let options = format!("{SOURCE_OPTIONS} -t {DURATION_S} film.mp4");
    run_program(&mut create_ffmpeg_command(directory, &options))
        .await
        .context("cannot generate a film")?;

    let mut film = describe_film(&directory.join("film.mp4"), directory).await?;
    for (language, word) in SUBTITLES {
        let mut text = "WEBVTT\n".to_owned();
        for start in (0..DURATION_S).step_by(CUE_INTERVAL_S) {
            let (end, number) = (start + CUE_INTERVAL_S as u32 - 1, start / chapter_s + 1);
            write!(text, "\n00:{start:02}.000 --> 00:{end:02}.900\n{word} {number}, {start} s\n")?;
        }
        let path = directory.join(format!("{language}.vtt"));
        std::fs::write(&path, text)?;
        let mut argument = OsString::from(format!("--subtitle={language}="));
        argument.push(path);
        film.upload_arguments.push(argument);
    }
    film.upload_arguments.push("--rendition=360p".into());
    film.publish_arguments.extend(["--description".into(), DESCRIPTION.into()]);
    Ok(film)
}
