//! The HTTP client of a bucket, whose timeouts suit transfers of any length on a slow link.
//!
//! `object_store` limits a whole request to 30 s by default, and repeats it from its first byte.

use std::{
    io,
    sync::{Arc, Mutex},
    time::Duration,
};

use async_trait::async_trait;
use object_store::{
    ClientOptions, Extensions,
    client::{
        DnsFuture, DnsResolver, HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest,
        HttpResponse, HttpService, ReqwestConnector,
    },
};
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep};

/// Packs that are written at once. Each of more would take longer, and none would end sooner.
pub(crate) const MAX_WRITE_COUNT: usize = 8;

/// Silence after which a request has failed.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(30);

/// The slowest rate at which a body may be transferred: one write's share of 1 Mbit/s.
pub(crate) const MIN_BYTES_PER_S: f64 = 1e6 / 8.0 / MAX_WRITE_COUNT as f64;

/// The factor by which a write may be slower than the latest finished one, which may have been alone on the link.
const MAX_SLOWDOWN_FACTOR: f64 = 2.0 * MAX_WRITE_COUNT as f64;

/// Bytes from which a write is a sample of the rate.
const MIN_SAMPLE_LENGTH: usize = 256 << 10;

/// Interval at which a write compares its duration with that of the latest finished one.
const WRITE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// The request extension that selects a connection. All pooled connections can be dead at once, as
/// after an address change, so a request that tests the bucket or repeats another uses a new one.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Connection {
    Pooled,
    New,
}

impl Connection {
    pub(crate) fn to_extensions(self) -> Extensions {
        let mut extensions = Extensions::new();
        extensions.insert(self);
        extensions
    }
}

#[derive(Debug)]
pub(crate) struct BucketConnector;

#[derive(Debug)]
struct BucketService {
    pooled_clients: Clients,
    unpooled_clients: Clients,
    /// The rate of the latest write that has finished, or 0 after a timeout.
    write_bytes_per_s: Mutex<f64>,
}

#[derive(Debug)]
struct Clients {
    /// For requests without a body. It limits the silence before and within a response.
    read_client: HttpClient,
    /// Has no read timeout, because that would include the time for sending the body.
    write_client: HttpClient,
}

#[derive(Debug)]
struct HostResolver;

impl DnsResolver for HostResolver {
    /// Shuffles the addresses as `object_store` does, to spread connections over a bucket's servers.
    fn resolve(&self, host: &str) -> DnsFuture {
        let host = host.to_owned();
        Box::pin(async move {
            let mut addresses = blindcast_native::resolve_host(&host, 0).await?;
            addresses.shuffle(&mut rand::rng());
            Ok(addresses.iter().map(|address| address.ip()).collect())
        })
    }
}

impl HttpConnector for BucketConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let options =
            options.clone().with_timeout_disabled().with_dns_resolver(Arc::new(HostResolver));
        let connect = |options| ReqwestConnector::default().connect(&options);
        let create_clients = |options: ClientOptions| {
            object_store::Result::<_>::Ok(Clients {
                read_client: connect(options.clone().with_read_timeout(SILENCE_TIMEOUT))?,
                write_client: connect(options.with_read_timeout_disabled())?,
            })
        };
        Ok(HttpClient::new(BucketService {
            pooled_clients: create_clients(options.clone())?,
            unpooled_clients: create_clients(options.with_pool_max_idle_per_host(0))?,
            write_bytes_per_s: Mutex::default(),
        }))
    }
}

#[async_trait]
impl HttpService for BucketService {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let clients = match request.extensions().get() {
            Some(Connection::New) => &self.unpooled_clients,
            Some(Connection::Pooled) | None => &self.pooled_clients,
        };
        let length = request.body().content_length();
        if length == 0 {
            return clients.read_client.execute(request).await;
        }
        // The response is short, and is read here so that the timeout covers it.
        let exchange = async {
            let (parts, body) = clients.write_client.execute(request).await?.into_parts();
            Ok(HttpResponse::from_parts(parts, body.bytes().await?.into()))
        };
        let start = Instant::now();
        let lock_rate = || self.write_bytes_per_s.lock().expect("no holder of the lock panics");
        // A client cannot see how much of a body has arrived, so other writes show what the link allows.
        let get_timeout = || {
            let bytes_per_s = MIN_BYTES_PER_S.max(*lock_rate() / MAX_SLOWDOWN_FACTOR);
            SILENCE_TIMEOUT + Duration::from_secs_f64(length as f64 / bytes_per_s)
        };
        let wait_for_timeout = async {
            while start.elapsed() < get_timeout() {
                sleep(WRITE_CHECK_INTERVAL).await;
            }
        };
        tokio::select! {
            result = exchange => result.inspect(|response| {
                // The latency, and not the link, determines the duration of a short write.
                if response.status().is_success() && length >= MIN_SAMPLE_LENGTH {
                    *lock_rate() = length as f64 / start.elapsed().as_secs_f64();
                }
            }),
            () = wait_for_timeout => {
                // The link may have become slow, so the repetition gets the longest time.
                *lock_rate() = 0.0;
                Err(HttpError::new(HttpErrorKind::Timeout, io::Error::from(io::ErrorKind::TimedOut)))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use object_store::{
        GetOptions, ObjectStore, ObjectStoreExt, RetryConfig, aws::AmazonS3Builder,
    };
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::TcpListener,
        time::{pause, resume, sleep},
    };

    use super::*;

    /// Lets `duration` pass on the runtime's clock only.
    async fn skip_time(duration: Duration) {
        pause();
        sleep(duration).await;
        resume();
    }

    async fn create_bucket() -> (TcpListener, impl ObjectStore) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let builder = AmazonS3Builder::new()
            .with_endpoint(format!("http://{}", listener.local_addr().unwrap()))
            .with_allow_http(true)
            .with_access_key_id("id")
            .with_secret_access_key("secret")
            .with_retry(RetryConfig { max_retries: 0, ..Default::default() });
        (listener, crate::location::build_bucket(builder, "films").unwrap())
    }

    #[tokio::test]
    async fn new_connection_bypasses_the_idle_ones() {
        let ((listener, bucket), path) = (create_bucket().await, "pack".into());
        // Each connection answers one request, and then stays open and silent.
        let mut streams = Vec::new();
        for connection in [Connection::Pooled, Connection::New, Connection::New] {
            let answer_request = async {
                let (mut stream, _) = listener.accept().await.unwrap();
                stream.read_exact(&mut [0; 1]).await.unwrap();
                let response = b"HTTP/1.1 200 OK\r\netag: 1\r\ncontent-length: 1\r\n\r\n1";
                stream.write_all(response).await.unwrap();
                streams.push(stream);
                Ok(())
            };
            let options =
                GetOptions { extensions: connection.to_extensions(), ..Default::default() };
            let read_object = async { bucket.get_opts(&path, options).await?.bytes().await };
            tokio::try_join!(read_object, answer_request).unwrap();
            // Lets the connection return to its pool.
            sleep(Duration::from_millis(50)).await;
        }
    }

    #[tokio::test]
    async fn unanswered_write_ends_soon_after_a_fast_one_and_its_repetition_may_be_slow() {
        let ((listener, bucket), path) = (create_bucket().await, "pack".into());
        for (delay_s, is_stored) in [(0, true), (60, false), (120, true)] {
            let answer_request = async {
                let (mut stream, _) = listener.accept().await.unwrap();
                stream.read_exact(&mut vec![0; 3 << 20]).await.unwrap();
                skip_time(Duration::from_secs(delay_s)).await;
                let response =
                    b"HTTP/1.1 200 OK\r\nconnection: close\r\netag: 1\r\ncontent-length: 0\r\n\r\n";
                stream.write_all(response).await.ok();
                tokio::io::copy(&mut stream, &mut tokio::io::sink()).await.ok();
            };
            let (result, ()) =
                tokio::join!(bucket.put(&path, vec![0; 3 << 20].into()), answer_request);
            assert_eq!(result.is_ok(), is_stored, "delay_s={delay_s}");
        }
    }

    #[tokio::test]
    async fn transfers_outlast_the_silence_timeout() {
        let (listener, bucket) = create_bucket().await;
        let path = "pack".into();
        let header =
            b"HTTP/1.1 200 OK\r\nconnection: close\r\netag: 1\r\ncontent-length: 1\r\n\r\n1";

        let receive_slowly = async {
            let (mut stream, _) = listener.accept().await.unwrap();
            stream.read_exact(&mut [0; 1]).await.unwrap();
            skip_time(3 * SILENCE_TIMEOUT).await;
            let (mut reader, mut writer) = stream.split();
            reader.read_exact(&mut vec![0; 3 << 20]).await.ok();
            writer.write_all(header).await.ok();
            tokio::io::copy(&mut reader, &mut tokio::io::sink()).await.ok();
        };
        tokio::join!(bucket.put(&path, vec![0; 3 << 20].into()), receive_slowly).0.unwrap();

        let (mut stream, response) = tokio::join!(
            async {
                let (mut stream, _) = listener.accept().await.unwrap();
                stream.read_exact(&mut [0; 1]).await.unwrap();
                let header = b"HTTP/1.1 200 OK\r\netag: 1\r\ncontent-length: 4\r\n\r\n";
                stream.write_all(header).await.unwrap();
                stream
            },
            bucket.get(&path)
        );
        let mut body = response.unwrap().into_stream();
        for _ in 0..4 {
            skip_time(SILENCE_TIMEOUT / 2).await;
            stream.write_all(b"1").await.unwrap();
            futures_util::StreamExt::next(&mut body).await.unwrap().unwrap();
        }
    }
}
