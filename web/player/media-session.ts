// The system's media controls: a lock screen, a headset's buttons and media keys.

/** The step of a seek whose length the system does not name. */
const DEFAULT_SEEK_OFFSET_S = 10;

export interface MediaSessionListener {
  handleSeek(timeS: number): void;
  handleSeekBy(offsetS: number): void;
}

/** Play and pause keep their default handlers, which control the video element. */
export function attachMediaSession(listener: MediaSessionListener): void {
  if ("mediaSession" in navigator) {
    const session = navigator.mediaSession;
    session.setActionHandler("seekto", ({ seekTime = 0 }) => listener.handleSeek(seekTime));
    session.setActionHandler("seekbackward", ({ seekOffset }) =>
      listener.handleSeekBy(-(seekOffset ?? DEFAULT_SEEK_OFFSET_S)),
    );
    session.setActionHandler("seekforward", ({ seekOffset }) =>
      listener.handleSeekBy(seekOffset ?? DEFAULT_SEEK_OFFSET_S),
    );
  }
}

export function setMediaMetadata(title: string, artist = ""): void {
  if ("mediaSession" in navigator) {
    navigator.mediaSession.metadata = new MediaMetadata({ title, artist });
  }
}
