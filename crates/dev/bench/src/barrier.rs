//! Barriers between the machines of a run.
//!
//! Each machine sends one JSON line with its value to the server. Once all have arrived, the server
//! replies to each with all values. Nothing else passes between the machines' coordinators.

use std::{collections::BTreeMap, net::IpAddr, time::Duration};

use anyhow::{Context, bail};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::{TcpListener, TcpStream},
    task::JoinSet,
    time::{sleep, timeout},
};

use crate::topology::MachineAddress;

const RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// Bytes. The longest line has one timestamp per machine.
const MAX_LINE_LENGTH: u64 = 1 << 20;

#[derive(Serialize, Deserialize)]
struct Arrival<T> {
    name: String,
    machine: usize,
    value: T,
}

pub(crate) enum Barrier {
    Single,
    Server { listener: TcpListener, machine_count: usize },
    Client { server: MachineAddress, machine: usize },
}

impl Barrier {
    /// The last of `machines` is the server, so that a fault on a router's machine does not end it.
    pub(crate) async fn create(
        machines: &[MachineAddress],
        machine: usize,
        listen_ip: IpAddr,
    ) -> anyhow::Result<Self> {
        let [_, .., server] = machines else { return Ok(Self::Single) };
        if machine + 1 < machines.len() {
            return Ok(Self::Client { server: server.clone(), machine });
        }
        let listener = TcpListener::bind((listen_ip, server.port))
            .await
            .with_context(|| format!("cannot listen on {listen_ip}:{}", server.port))?;
        Ok(Self::Server { listener, machine_count: machines.len() })
    }

    /// Waits until every machine has called this with `name`, and returns their values in order.
    pub(crate) async fn gather<T: Serialize + DeserializeOwned + Send + 'static>(
        &self,
        name: &str,
        value: T,
        max_wait: Duration,
    ) -> anyhow::Result<Vec<T>> {
        match self {
            Self::Single => Ok(vec![value]),
            Self::Server { listener, machine_count } => {
                collect_values(listener, machine_count - 1, name, value, max_wait).await
            }
            Self::Client { server, machine } => {
                let arrival = Arrival { name: name.to_owned(), machine: *machine, value };
                let line = encode_line(&arrival)?;
                let exchange = async {
                    loop {
                        match exchange_line(server, &line).await {
                            Ok(values) => return values,
                            Err(_) => sleep(RETRY_INTERVAL).await,
                        }
                    }
                };
                timeout(max_wait, exchange).await.ok().with_context(|| {
                    format!("barrier {name:?} on {server} did not open within {max_wait:?}")
                })
            }
        }
    }
}

async fn collect_values<T: Serialize + DeserializeOwned + Send + 'static>(
    listener: &TcpListener,
    client_count: usize,
    name: &str,
    own_value: T,
    max_wait: Duration,
) -> anyhow::Result<Vec<T>> {
    let mut clients = BTreeMap::new();
    let mut reads = JoinSet::new();
    let mut deadline = std::pin::pin!(sleep(max_wait));
    while clients.len() < client_count {
        tokio::select! {
            accepted = listener.accept() => {
                let (mut stream, _) = accepted?;
                reads.spawn(async { (read_line::<Arrival<T>>(&mut stream).await, stream) });
            }
            Some(read) = reads.join_next() => {
                if let (Ok(arrival), stream) = read?
                    && arrival.name == name
                    && arrival.machine < client_count
                {
                    clients.insert(arrival.machine, (stream, arrival.value));
                }
            }
            () = &mut deadline => {
                let absent: Vec<_> = (0..client_count).filter(|client| !clients.contains_key(client)).collect();
                bail!("machines {absent:?} did not reach barrier {name:?} within {max_wait:?}");
            }
        }
    }
    let (streams, mut values): (Vec<_>, Vec<_>) = clients.into_values().unzip();
    values.push(own_value);
    let line = encode_line(&values)?;
    let line = &line;
    let writes = streams.into_iter().map(|mut stream| async move {
        // A client that fails here times out by itself.
        let _ = timeout(max_wait, stream.write_all(line)).await;
    });
    futures_util::future::join_all(writes).await;
    Ok(values)
}

async fn exchange_line<T: DeserializeOwned>(
    server: &MachineAddress,
    line: &[u8],
) -> anyhow::Result<T> {
    let mut stream = TcpStream::connect(server.to_string()).await?;
    stream.write_all(line).await?;
    read_line(&mut stream).await
}

fn encode_line(value: &impl Serialize) -> serde_json::Result<Vec<u8>> {
    let mut line = serde_json::to_vec(value)?;
    line.push(b'\n');
    Ok(line)
}

async fn read_line<T: DeserializeOwned>(stream: &mut TcpStream) -> anyhow::Result<T> {
    let mut line = Vec::new();
    BufReader::new(stream.take(MAX_LINE_LENGTH)).read_until(b'\n', &mut line).await?;
    Ok(serde_json::from_slice(&line)?)
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;
    use blindcast_process::ports::find_free_ports;

    async fn create_barriers() -> [Barrier; 3] {
        let port = find_free_ports(1).unwrap()[0];
        let machines = vec![MachineAddress { host: "127.0.0.1".into(), port }; 3];
        let create = |machine| Barrier::create(&machines, machine, Ipv4Addr::LOCALHOST.into());
        [create(0).await.unwrap(), create(1).await.unwrap(), create(2).await.unwrap()]
    }

    #[tokio::test]
    async fn gives_every_machine_all_values_in_order() {
        let barriers = create_barriers().await;
        for name in ["first", "second"] {
            let gathers = barriers.iter().enumerate().map(|(machine, barrier)| {
                barrier.gather(name, format!("{name} {machine}"), Duration::from_secs(60))
            });
            for values in futures_util::future::join_all(gathers).await {
                assert_eq!(values.unwrap(), [0, 1, 2].map(|machine| format!("{name} {machine}")));
            }
        }
    }

    #[tokio::test]
    async fn names_absent_machines() {
        let [_, _, server] = create_barriers().await;
        let error = server.gather("start", (), Duration::from_millis(10)).await.unwrap_err();
        assert!(error.to_string().starts_with("machines [0, 1] did not reach"), "{error}");
    }
}
