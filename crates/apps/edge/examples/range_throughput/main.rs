//! Measures the range endpoint against nginx: TLS 1.3 and HTTP/2 on loopback, on one core each.
//!
//! The clients are a closed loop with a browser's frame size. With `--cost-table`, it instead fits
//! the CPU time that `sim` charges, and `--server-cpu` must name two cores.

mod server;

use std::{
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
    process::{Child, Command},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use blindcast_format::BLOCK_LENGTH;
use blindcast_process::ports::find_free_ports;
use blindcast_transfer::UNIT_BLOCK_COUNT;
use blindcast_transport::range::RANGE_PATH;
use bytes::Bytes;
use clap::Parser;
use h2::client::SendRequest;
use hyper::Request;
use tokio::{net::TcpStream, task::JoinSet};
use tokio_rustls::{
    TlsConnector,
    rustls::{ClientConfig, RootCertStore, client::Resumption, crypto::aws_lc_rs},
};

use self::server::{NODE_THREAD_NAME, SEGMENT_BLOCK_COUNT, SEGMENT_COUNT};

const CLIENT_COUNT: usize = 32;

/// Chromium's.
const WINDOW_LENGTH: u32 = 6 << 20;

#[derive(Parser)]
struct Arguments {
    /// The server's cores, in the syntax of taskset
    #[arg(long, default_value = "0")]
    server_cpu: String,
    /// Of each workload
    #[arg(long, default_value_t = 3.0)]
    duration_s: f64,
    #[arg(long)]
    without_nginx: bool,
    /// Write the costs for `sim` to this file
    #[arg(long, value_name = "FILE")]
    cost_table: Option<PathBuf>,
    #[arg(long, hide = true, requires = "directory")]
    serve: Option<SocketAddr>,
    #[arg(long, hide = true)]
    directory: Option<PathBuf>,
}

#[derive(Clone, Copy)]
struct Workload {
    name: &'static str,
    block_count: u32,
    is_reconnecting: bool,
}

const WORKLOADS: [Workload; 4] = [
    Workload { name: "segments", block_count: SEGMENT_BLOCK_COUNT, is_reconnecting: false },
    Workload { name: "new viewers", block_count: SEGMENT_BLOCK_COUNT, is_reconnecting: true },
    Workload { name: "single units", block_count: UNIT_BLOCK_COUNT, is_reconnecting: false },
    Workload { name: "handshakes", block_count: UNIT_BLOCK_COUNT, is_reconnecting: true },
];

struct Server {
    is_nginx: bool,
    address: SocketAddr,
    process: Child,
}

impl Drop for Server {
    fn drop(&mut self) {
        self.process.kill().and_then(|()| self.process.wait()).ok();
    }
}

impl Server {
    fn start(arguments: &Arguments, directory: &Path, is_nginx: bool) -> anyhow::Result<Self> {
        let address = SocketAddr::from(([127, 0, 0, 1], find_free_ports(1)?[0]));
        let mut command = Command::new("taskset");
        command.args(["-c", &arguments.server_cpu]);
        if is_nginx {
            write_nginx_files(directory, address)?;
            command.args(["nginx", "-c", "nginx.conf", "-p"]).arg(directory);
        } else {
            command.arg(std::env::current_exe()?).arg(format!("--serve={address}"));
            command.arg("--directory").arg(directory);
        }
        let server = Self { is_nginx, address, process: command.spawn()? };
        let deadline = Instant::now() + Duration::from_secs(30);
        while std::net::TcpStream::connect(address).is_err() {
            ensure!(Instant::now() < deadline, "the server did not listen on {address}");
            std::thread::sleep(Duration::from_millis(20));
        }
        Ok(server)
    }

    /// Returns the microseconds of the workers, and of the node's thread if it has one.
    fn read_cpu_us(&self) -> anyhow::Result<[f64; 2]> {
        let mut totals = [0.0; 2];
        for task in procfs::process::Process::new(self.process.id() as i32)?.tasks()? {
            let task = task?;
            let is_node = task.stat()?.comm == NODE_THREAD_NAME;
            totals[usize::from(is_node)] += task.schedstat()?.sum_exec_runtime as f64 / 1e3;
        }
        Ok(totals)
    }
}

/// The files stay in the page cache.
fn write_nginx_files(directory: &Path, address: SocketAddr) -> anyhow::Result<()> {
    for (Workload { block_count, .. }, segment) in
        WORKLOADS.iter().flat_map(|workload| (0..SEGMENT_COUNT).map(move |index| (workload, index)))
    {
        let content = vec![7; (block_count * BLOCK_LENGTH) as usize];
        fs::write(directory.join(format!("{block_count}-{segment}")), content)?;
    }
    let paths = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"];
    let paths = paths.map(|name| format!("{name}_temp_path .;")).concat();
    let config = format!(
        "daemon off; master_process off; pid nginx.pid; events {{}}
        http {{
            {paths} access_log off; open_file_cache max=100; keepalive_requests 1000000000;
            server {{
                listen {address} ssl http2; root .; ssl_protocols TLSv1.3;
                ssl_certificate certificate.pem; ssl_certificate_key key.pem;
            }}
        }}"
    );
    Ok(fs::write(directory.join("nginx.conf"), config)?)
}

/// Writes a certificate, and returns a client that trusts it.
fn create_certificate(directory: &Path) -> anyhow::Result<TlsConnector> {
    let certified = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()])?;
    fs::write(directory.join("certificate.pem"), certified.cert.pem())?;
    fs::write(directory.join("key.pem"), certified.signing_key.serialize_pem())?;
    let mut roots = RootCertStore::empty();
    roots.add(certified.cert.der().clone())?;
    // Browsers prefer this cipher.
    let cipher_suites = vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256];
    let kx_groups = vec![aws_lc_rs::kx_group::X25519];
    let mut provider = aws_lc_rs::default_provider();
    (provider.cipher_suites, provider.kx_groups) = (cipher_suites, kx_groups);
    let builder = ClientConfig::builder_with_provider(Arc::new(provider));
    let builder = builder.with_safe_default_protocol_versions()?;
    let mut config = builder.with_root_certificates(roots).with_no_client_auth();
    (config.resumption, config.alpn_protocols) = (Resumption::disabled(), vec![b"h2".to_vec()]);
    Ok(Arc::new(config).into())
}

async fn connect(tls: &TlsConnector, address: SocketAddr) -> anyhow::Result<SendRequest<Bytes>> {
    let stream = TcpStream::connect(address).await?;
    stream.set_nodelay(true)?;
    let stream = tls.connect(address.ip().into(), stream).await?;
    let mut builder = h2::client::Builder::new();
    builder.initial_window_size(WINDOW_LENGTH).initial_connection_window_size(WINDOW_LENGTH);
    let (client, connection) = builder.handshake(stream).await?;
    tokio::spawn(connection);
    Ok(client)
}

/// Returns the number of responses that it has read until `end`.
async fn run_client(
    (tls, address, is_nginx): (TlsConnector, SocketAddr, bool),
    (workload, bodies): (Workload, Arc<Vec<Vec<u8>>>),
    end: Instant,
) -> anyhow::Result<u64> {
    let (mut client, mut response_count) = (None, 0);
    for (segment, body) in bodies.iter().enumerate().cycle().take_while(|_| Instant::now() < end) {
        let mut sender = match client.take() {
            Some(sender) => sender,
            None => connect(&tls, address).await?,
        };
        let request = match is_nginx {
            true => Request::get(format!("https://{address}/{}-{segment}", workload.block_count)),
            false => Request::post(format!("https://{address}{RANGE_PATH}")),
        };
        let (response, mut stream) = sender.send_request(request.body(())?, is_nginx)?;
        if !is_nginx {
            stream.send_data(body.clone().into(), true)?;
        }
        let (mut response, mut actual) = (response.await?.into_body(), 0);
        while let Some(bytes) = response.data().await.transpose()? {
            actual += bytes.len();
            response.flow_control().release_capacity(bytes.len())?;
        }
        let expected = (workload.block_count * BLOCK_LENGTH) as usize;
        ensure!(actual >= expected, "a response has {actual} bytes: expected {expected}");
        response_count += 1;
        client = (!workload.is_reconnecting).then_some(sender);
    }
    Ok(response_count)
}

/// Prints the rates, and returns the result of `Server::read_cpu_us` for one request.
async fn measure_workload(
    arguments: &Arguments,
    (server, tls): (&Server, &TlsConnector),
    workload: Workload,
) -> anyhow::Result<[f64; 2]> {
    let bodies = Arc::new(server::create_requests(workload.block_count));
    let (start, earlier_cpu_us) = (Instant::now(), server.read_cpu_us()?);
    let end = start + Duration::from_secs_f64(arguments.duration_s);
    let clients = JoinSet::from_iter((0..CLIENT_COUNT).map(|_| {
        run_client((tls.clone(), server.address, server.is_nginx), (workload, bodies.clone()), end)
    }));
    let request_count = clients.join_all().await.into_iter().sum::<anyhow::Result<u64>>()? as f64;
    let (elapsed_s, later_cpu_us) = (start.elapsed().as_secs_f64(), server.read_cpu_us()?);
    let cpu_us = [0, 1].map(|index| (later_cpu_us[index] - earlier_cpu_us[index]) / request_count);
    let bit_count = f64::from(workload.block_count * BLOCK_LENGTH * 8);
    println!(
        "{:5}  {:12}  {:5.2} Gbit/s  {:5.2} Gbit per CPU second  {:6.0} requests/s",
        if server.is_nginx { "nginx" } else { "edge" },
        workload.name,
        bit_count * request_count / elapsed_s / 1e9,
        bit_count / cpu_us.iter().sum::<f64>() / 1e3,
        request_count / elapsed_s
    );
    Ok(cpu_us)
}

/// `costs` has the CPU time of one request of each of `WORKLOADS`.
fn format_cost_table(costs: &[[f64; 2]]) -> anyhow::Result<String> {
    let [segment, _, unit, handshake] = costs.try_into()?;
    ensure!(segment[1] > 0.0, "--cost-table needs two cores in --server-cpu");
    let unit_count = f64::from(SEGMENT_BLOCK_COUNT / UNIT_BLOCK_COUNT);
    let unit_us = [0, 1].map(|index| (segment[index] - unit[index]) / (unit_count - 1.0));
    Ok(format!(
        "# CPU time of a range endpoint. `RangeCosts` defines the values. Written by\n\
         # cargo run --release --example range_throughput -- --server-cpu 0,1 --cost-table crates/dev/sim/range-costs.toml\n\
         worker_connection_us = {:.1}\nworker_request_us = {:.1}\nworker_kib_us = {:.3}\n\
         node_input_us = {:.1}\nnode_message_us = {:.1}\n",
        handshake[0] - unit[0],
        unit[0] - unit_us[0],
        unit_us[0] / f64::from(UNIT_BLOCK_COUNT * BLOCK_LENGTH / 1024),
        unit[1] - unit_us[1],
        unit_us[1]
    ))
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    if let Some((address, directory)) = arguments.serve.zip(arguments.directory.as_deref()) {
        return server::run_server(address, directory);
    }
    let (directory, runtime) = (tempfile::tempdir()?, tokio::runtime::Runtime::new()?);
    let tls = create_certificate(directory.path())?;
    let measure_server = |is_nginx| {
        let server = Server::start(&arguments, directory.path(), is_nginx)?;
        let measure =
            |workload| runtime.block_on(measure_workload(&arguments, (&server, &tls), workload));
        WORKLOADS.into_iter().map(measure).collect::<anyhow::Result<Vec<_>>>()
    };
    let costs = measure_server(false)?;
    if let Some(path) = &arguments.cost_table {
        fs::write(path, format_cost_table(&costs)?)?;
    } else if !arguments.without_nginx {
        measure_server(true).context("cannot measure nginx; --without-nginx skips it")?;
    }
    Ok(())
}
