//! A UDP path with a rate, a delay and loss that is independent of the driver's shaper.

use std::{
    net::{SocketAddr, UdpSocket},
    sync::{Arc, OnceLock, mpsc},
    thread,
    time::{Duration, Instant},
};

use blindcast_protocol::signal::SessionDescription;
use blindcast_transport::{Candidate, CandidateAddress, CandidateKind, Description};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::Arguments;

const BUFFER_DURATION: Duration = Duration::from_millis(50);

/// Stands between peers 0 and 1. Its threads end when it is dropped.
pub(crate) struct Proxy {
    /// The address that represents each peer to the other one.
    public_addresses: [SocketAddr; 2],
    peer_addresses: Arc<[OnceLock<SocketAddr>; 2]>,
}

impl Proxy {
    pub(crate) fn start(arguments: &Arguments, seed: u64) -> Self {
        let &Arguments { rtt_ms, mbit_s, loss_ratio, trace: is_traced, .. } = arguments;
        let rtt = Duration::from_millis(rtt_ms);
        let sockets = [(); 2].map(|()| Arc::new(UdpSocket::bind("127.0.0.1:0").unwrap()));
        let peer_addresses: Arc<[OnceLock<SocketAddr>; 2]> = Arc::default();
        let start = Instant::now();
        for receiver in 0..2 {
            let (input, output) = (sockets[receiver].clone(), sockets[1 - receiver].clone());
            socket2::SockRef::from(&input).set_recv_buffer_size(4 << 20).unwrap();
            input.set_read_timeout(Some(Duration::from_millis(200))).unwrap();
            let addresses = Arc::downgrade(&peer_addresses);
            let (queue, delayed) = mpsc::channel();
            thread::spawn(move || {
                let mut rng = StdRng::seed_from_u64(2 * seed + receiver as u64);
                let mut buffer = [0; 2048];
                let mut idle_time = start;
                while let (result, Some(addresses)) = (input.recv(&mut buffer), addresses.upgrade())
                {
                    if let (Ok(length), Some(&address)) = (result, addresses[receiver].get())
                        && idle_time < Instant::now() + BUFFER_DURATION
                        && !rng.random_bool(loss_ratio)
                    {
                        if is_traced {
                            let (time, first) = (start.elapsed(), &buffer[..2]);
                            println!("{time:>8.1?} to {receiver}: {length} bytes, {first:02x?}");
                        }
                        let duration = Duration::from_nanos((length as u64 + 28) * 8000 / mbit_s);
                        idle_time = idle_time.max(Instant::now()) + duration;
                        let due_time = idle_time + rtt / 2;
                        queue.send((due_time, address, buffer[..length].to_vec())).unwrap();
                    }
                }
            });
            thread::spawn(move || {
                for (due_time, address, datagram) in delayed {
                    thread::sleep(due_time.saturating_duration_since(Instant::now()));
                    output.send_to(&datagram, address).unwrap();
                }
            });
        }
        Self {
            public_addresses: sockets.map(|socket| socket.local_addr().unwrap()),
            peer_addresses,
        }
    }

    /// Replaces the candidates in the description of peer `index` with the proxy's address.
    pub(crate) fn intercept(
        &self,
        index: usize,
        encoded: &SessionDescription,
    ) -> SessionDescription {
        let mut description = Description::decode(encoded).unwrap();
        let address = description.candidates.iter().find_map(|candidate| match candidate.address {
            CandidateAddress::Ip(address) if address.is_ipv4() => Some(address),
            _ => None,
        });
        self.peer_addresses[index].set(address.expect("the peer has an IPv4 candidate")).unwrap();
        let address = CandidateAddress::Ip(self.public_addresses[index]);
        description.candidates = vec![Candidate { kind: CandidateKind::Host, address }];
        description.encode()
    }
}
