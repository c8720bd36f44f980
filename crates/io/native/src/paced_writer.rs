//! Writes to a viewer's TCP socket so that a canceled read leaves little behind on a slow link.
//!
//! A seek cannot overtake the bytes that the kernel has accepted. `TCP_NOTSENT_LOWAT` does not bound them,
//! because a write first fills the last buffer to as much as 64 KiB (journal/slow-link-seeks.md).

use std::{
    io::{self, IoSlice},
    pin::Pin,
    task::{Context, Poll, ready},
};

use blindcast_transport::socket;
use socket2::SockRef;
use tokio::{
    io::{AsyncWrite, Interest},
    net::TcpStream,
};

use crate::pacing_limit::PacingLimit;

/// The state of one accepted socket. It has no effect unless the socket uses Linux's BBR.
#[derive(Debug, Default)]
pub struct PacedWriter {
    pacing_limit: PacingLimit,
    is_slow: bool,
}

impl PacedWriter {
    pub fn poll_write(
        &mut self,
        stream: &mut TcpStream,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let length = ready!(match self.is_slow {
            true => poll_write_record(stream, context, slices),
            false => Pin::new(&mut *stream).poll_write_vectored(context, slices),
        })?;
        self.pacing_limit.record_write(stream, length);
        let bytes_per_s = self.pacing_limit.get_peak_bytes_per_s();
        let is_slow = bytes_per_s.is_some_and(|rate| rate < socket::MIN_FAST_BYTES_PER_S);
        if std::mem::replace(&mut self.is_slow, is_slow) != is_slow {
            #[cfg(target_os = "linux")]
            SockRef::from(&*stream).set_tcp_notsent_lowat(match is_slow {
                true => socket::SLOW_UNSENT_LENGTH as u32,
                false => socket::FAST_UNSENT_LENGTH as u32,
            })?;
        }
        Poll::Ready(Ok(length))
    }
}

/// Writes with `MSG_EOR`, so that the next write needs a new buffer, which the low-water mark limits.
fn poll_write_record(
    stream: &TcpStream,
    context: &mut Context<'_>,
    slices: &[IoSlice<'_>],
) -> Poll<io::Result<usize>> {
    let flags = libc::MSG_EOR | libc::MSG_NOSIGNAL;
    loop {
        ready!(stream.poll_write_ready(context))?;
        let send = || SockRef::from(stream).send_vectored_with_flags(slices, flags);
        match stream.try_io(Interest::WRITABLE, send) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            result => return Poll::Ready(result),
        }
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::{future::poll_fn, time::Duration};

    use tokio::{net::TcpListener, time::timeout};

    use super::{socket::SLOW_UNSENT_LENGTH, *};

    /// Less than one segment on loopback, and than the bytes after which the bandwidth is read.
    const MAX_BYTE_COUNT: usize = 6 * SLOW_UNSENT_LENGTH;

    /// Returns the bytes that a corked socket, which sends only whole segments, accepts.
    async fn count_accepted_bytes(is_slow: bool) -> usize {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        SockRef::from(&stream).set_tcp_notsent_lowat(SLOW_UNSENT_LENGTH as u32).unwrap();
        SockRef::from(&stream).set_tcp_cork(true).unwrap();
        let (slices, mut byte_count) = ([IoSlice::new(&[0; SLOW_UNSENT_LENGTH])], 0);
        while byte_count < MAX_BYTE_COUNT {
            let mut writer = PacedWriter { is_slow, ..PacedWriter::default() };
            let write = poll_fn(|context| writer.poll_write(&mut stream, context, &slices));
            let Ok(length) = timeout(Duration::from_millis(20), write).await else { break };
            byte_count += length.unwrap();
            SockRef::from(&stream).set_tcp_notsent_lowat(SLOW_UNSENT_LENGTH as u32).unwrap();
        }
        byte_count
    }

    #[tokio::test]
    async fn only_a_slow_socket_stops_at_its_low_water_mark() {
        assert_eq!(count_accepted_bytes(false).await, MAX_BYTE_COUNT);
        assert!(count_accepted_bytes(true).await < MAX_BYTE_COUNT);
    }
}
