//! The `storefront` command: its options and the process's lifetime.

use std::{
    net::{IpAddr, SocketAddr},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, ensure};
use blindcast_client::ClientConfig;
use blindcast_native::{listen_for_termination, parse_router_url};
use reqwest::Url;

use crate::{
    http::{bind_listener, create_router, serve_connections},
    mail::{MailOptions, Mailer},
    maintenance::run_maintenance,
    metrics::Metrics,
    site::SiteOptions,
    state::Storefront,
    store::{ClientQueues, Database, DatabaseOptions, InstanceId},
    stripe::Stripe,
    territories::CountryDatabase,
};

/// More threads for HTTP would only wait for the database.
const MAX_WORKER_THREAD_COUNT: usize = 4;

/// Threads for database transactions, of which at most 12 run at a time, and for reading pages.
const MAX_BLOCKING_THREAD_COUNT: usize = 40;

/// A commit that waits for a dead standby never ends. No request awaits a transaction by then.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(3);

/// Checks of titles that one address waits for at a time. A pass has up to 100 films.
const MAX_CHECK_COUNT_PER_CLIENT: usize = 128;

/// Stripe sessions that one address creates at a time. At 300 ms each, that is below an account's
/// default limit of 25 a second.
const MAX_CHECKOUT_COUNT_PER_CLIENT: usize = 6;

/// For the save of the audience counts at the exit.
const FINAL_SAVE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct ServerOptions {
    #[command(flatten)]
    database: DatabaseOptions,
    /// Address for plain HTTP; put a TLS reverse proxy in front of it
    #[arg(
        long,
        value_name = "ADDRESS",
        env = "BLINDCAST_STOREFRONT_ADDRESS",
        default_value = "127.0.0.1:8090"
    )]
    listen: SocketAddr,
    /// Address that serves /metrics, without authentication [default: none]
    #[arg(long, value_name = "ADDRESS", env = "BLINDCAST_METRICS_ADDRESS")]
    metrics_address: Option<SocketAddr>,
    /// URL at which viewers reach the storefront; https marks the session cookie as secure
    #[arg(long, value_name = "URL", env = "BLINDCAST_STOREFRONT")]
    public_url: Option<Url>,
    /// IP address of a reverse proxy whose X-Forwarded-For names the viewer's address
    #[arg(long = "trusted-proxy", value_name = "ADDRESS", env = "BLINDCAST_TRUSTED_PROXIES")]
    #[arg(value_delimiter = ',', default_value = "127.0.0.1,::1")]
    trusted_proxies: Vec<IpAddr>,
    /// WebSocket URL of a router [default: those in the client configuration]
    #[arg(long = "router", value_name = "URL", env = "BLINDCAST_ROUTERS", value_delimiter = ',', value_parser = parse_router_url)]
    router_urls: Vec<String>,
    /// Directory of the built storefront and player pages
    #[arg(long, value_name = "DIR")]
    web_dir: Option<PathBuf>,
    /// How long playback may continue after its rental expires [default: the film's duration]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    grace: Option<Duration>,
    /// Payment page to which viewers are sent; requires --webhook-secret
    #[arg(long, value_name = "URL", env = "BLINDCAST_CHECKOUT_URL", requires = "webhook_secret")]
    checkout_url: Option<Url>,
    /// Secret of the payment webhook, as whsec_ and base64; prefer the environment variable
    #[arg(long, value_name = "SECRET", env = "BLINDCAST_WEBHOOK_SECRET", hide_env_values = true)]
    webhook_secret: Option<String>,
    /// Stripe API key, which enables Stripe Checkout; prefer the environment variable
    #[arg(long, value_name = "KEY", env = "BLINDCAST_STRIPE_KEY", hide_env_values = true)]
    #[arg(requires_all = ["stripe_webhook_secret", "public_url"], conflicts_with = "checkout_url")]
    stripe_key: Option<String>,
    /// Signing secret of the Stripe webhook endpoint; prefer the environment variable
    #[arg(
        long,
        value_name = "SECRET",
        env = "BLINDCAST_STRIPE_WEBHOOK_SECRET",
        hide_env_values = true,
        requires = "stripe_key"
    )]
    stripe_webhook_secret: Option<String>,
    /// Origin of Stripe's API, or of a mock of it
    #[arg(long, value_name = "URL", default_value = "https://api.stripe.com")]
    stripe_api_url: Url,
    /// Country or city database in MaxMind's format, with which owners can limit offers to countries
    #[arg(long, value_name = "FILE", env = "BLINDCAST_COUNTRY_DATABASE")]
    country_database: Option<PathBuf>,
    #[command(flatten)]
    site: SiteOptions,
    #[command(flatten)]
    mail: MailOptions,
}

pub(crate) fn run_server(options: ServerOptions, config_path: Option<&Path>) -> anyhow::Result<()> {
    let mut client_config = ClientConfig {
        root_secret: None,
        ..ClientConfig::load_with_routers(config_path, options.router_urls)?
    };
    client_config.state.directory = Some(options.database.data_dir.join("client-state"));
    if let Some(directory) = &options.web_dir {
        ensure!(
            directory.join("index.html").is_file(),
            "--web-dir {directory:?} has no index.html"
        );
    }
    let webhook_secret = options.webhook_secret.as_deref().map(str::parse).transpose()?;
    if let Some(directory) = &options.site.branding_dir {
        ensure!(
            directory.join("style.css").is_file(),
            "--branding-dir {directory:?} has no style.css"
        );
    }
    let stripe = match (&options.stripe_key, &options.stripe_webhook_secret, &options.public_url) {
        (Some(key), Some(secret), Some(url)) => {
            Some(Stripe::new(options.stripe_api_url, key, secret, url.clone())?)
        }
        _ => None,
    };
    let storefront = Arc::new(Storefront {
        database: Database::open(&options.database)?,
        instance: InstanceId::generate(),
        client_config,
        router_session: Default::default(),
        mailer: Mailer::from_options(options.mail, options.public_url.as_ref())?,
        public_url: options.public_url,
        trusted_proxies: options.trusted_proxies,
        check_queues: ClientQueues::new(MAX_CHECK_COUNT_PER_CLIENT),
        checkout_queues: ClientQueues::new(MAX_CHECKOUT_COUNT_PER_CLIENT),
        owner_limits: Default::default(),
        screener_openings: Default::default(),
        releases: Default::default(),
        popular_titles: Default::default(),
        grace: options.grace,
        checkout_url: options.checkout_url,
        webhook_secret,
        stripe,
        countries: options.country_database.as_deref().map(CountryDatabase::open).transpose()?,
        site: options.site,
        status: Default::default(),
        authority: Default::default(),
    });
    let metrics = Metrics::new(storefront.clone(), options.database.data_dir)?;
    run_tasks(serve_requests(
        storefront,
        options.listen,
        metrics,
        options.metrics_address,
        options.web_dir,
    ))
}

/// Runs `main_task`, and then waits `SHUTDOWN_TIMEOUT` at most for the transactions that are left.
fn run_tasks(main_task: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(
            std::thread::available_parallelism()
                .map_or(1, usize::from)
                .min(MAX_WORKER_THREAD_COUNT),
        )
        .max_blocking_threads(MAX_BLOCKING_THREAD_COUNT)
        .enable_all()
        .build()?;
    let result = runtime.block_on(main_task);
    runtime.shutdown_timeout(SHUTDOWN_TIMEOUT);
    result
}

async fn serve_requests(
    storefront: Arc<Storefront>,
    address: SocketAddr,
    metrics: Metrics,
    metrics_address: Option<SocketAddr>,
    web_directory: Option<PathBuf>,
) -> anyhow::Result<()> {
    let termination = listen_for_termination()?;
    let listener = bind_listener(address).with_context(|| format!("cannot listen on {address}"))?;
    let public_key =
        storefront.database.transact(|store| Ok(store.signing_key.get_public_key().to_string()));
    let public_key = public_key.await.ok();
    tracing::info!(address = %listener.local_addr()?, public_key, "the storefront is listening");
    tokio::spawn(record_cookie_name(storefront.clone()));
    let routes = metrics.measure_requests(create_router(storefront.clone(), web_directory));
    if let Some(address) = metrics_address {
        let listener = (tokio::net::TcpListener::bind(address).await)
            .with_context(|| format!("cannot listen on --metrics-address {address}"))?;
        tokio::spawn(axum::serve(listener, metrics.into_routes()).into_future());
    }
    tokio::select! {
        result = serve_connections(listener, routes, termination) => result?,
        Err(error) = storefront.monitor_authority() => return Err(error),
        () = run_maintenance(storefront.clone()) => {}
    }
    storefront.finish_screener_reports().await;
    let result = tokio::time::timeout(FINAL_SAVE_TIMEOUT, storefront.save_audience_counts()).await;
    if result != Ok(Ok(())) {
        tracing::warn!(?result, "cannot save the latest audience counts");
    }
    Ok(())
}

/// Repeats the write until the database accepts it.
async fn record_cookie_name(storefront: Arc<Storefront>) {
    let is_https = storefront.is_https();
    while storefront
        .database
        .transact(move |store| store.record_cookie_name(is_https))
        .await
        .is_err()
    {
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    #[test]
    fn process_exits_while_a_commit_is_held() {
        let (sender, receiver) = mpsc::channel();
        let result = super::run_tasks(async {
            let (start_sender, start) = tokio::sync::oneshot::channel();
            tokio::task::spawn_blocking(move || {
                start_sender.send(()).unwrap();
                receiver.recv_timeout(std::time::Duration::from_secs(60))
            });
            Ok(start.await?)
        });
        assert!(result.is_ok() && sender.send(()).is_ok());
    }
}
