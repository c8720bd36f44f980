//! UDP addresses, which tell a shaper who is at the other end of a datagram.
//!
//! On one machine each planned peer has its own loopback address. On several, each has its own
//! port, which every machine derives from the plan.

use std::{
    collections::BTreeMap,
    net::{Ipv4Addr, SocketAddr, SocketAddrV4, UdpSocket},
};

use anyhow::Context;
use blindcast_testkit::{
    Plan,
    network::{AccessLink, PeerKind},
};

use crate::{
    host_table::HostEntry,
    nodes::Role,
    process_name::ProcessName,
    run_directory::RunConfig,
    topology::{MachineAddress, Topology},
};

const FIRST_LOOPBACK_IP: Ipv4Addr = Ipv4Addr::new(127, 1, 0, 1);

pub(super) struct UdpAddresses {
    /// A viewer is listed as `ProcessName::Viewers` with its own index.
    assigned: BTreeMap<ProcessName, SocketAddrV4>,
    /// The first unused address of each machine.
    next_addresses: Vec<SocketAddrV4>,
    machine: usize,
}

impl UdpAddresses {
    /// Also returns the entries of the host table.
    pub(super) async fn assign(
        config: &RunConfig,
        plan: &Plan,
        topology: &Topology,
        machines: &[MachineAddress],
        machine: usize,
    ) -> anyhow::Result<(Self, Vec<HostEntry>)> {
        let (scenario, mut entries) = (&config.scenario, Vec::new());
        let mut addresses = Self { assigned: BTreeMap::new(), next_addresses: Vec::new(), machine };
        for machine in machines {
            let mut address = resolve_address(machine).await?;
            address.set_port(machine.port + 1 + scenario.routers.count as u16);
            addresses.next_addresses.push(address);
        }
        if machines.is_empty() {
            addresses.next_addresses.push(SocketAddrV4::new(FIRST_LOOPBACK_IP, 0));
        }
        for (address, link) in config.router_addresses.iter().zip(config.list_router_links()) {
            entries.push((resolve_address(address).await?, link));
        }
        let mut add_peer = |name, machine, link| {
            entries.push((addresses.assign_address(name, machine)?, link));
            anyhow::Ok(())
        };
        for index in 0..scenario.storage.get_archive_count() {
            let link = AccessLink::for_archive(scenario, index);
            add_peer(ProcessName::Archive(index), topology.tabs.get_machine(index), link)?;
        }
        for (index, tab) in plan.tabs.iter().enumerate() {
            let link = AccessLink::for_peer(scenario, PeerKind::Tab, index, tab.link);
            add_peer(ProcessName::Tab(index), topology.tabs.get_machine(index), link)?;
        }
        for (index, viewer) in plan.viewers.iter().enumerate() {
            let link = AccessLink::for_peer(scenario, PeerKind::Viewer, index, viewer.link);
            add_peer(ProcessName::Viewers(index), topology.clients.get_machine(index), link)?;
        }
        for (index, device) in plan.devices.iter().enumerate() {
            let link = AccessLink::for_peer(scenario, PeerKind::Device, index, device.link);
            add_peer(ProcessName::Device(index), topology.clients.get_machine(index), link)?;
        }
        Ok((addresses, entries))
    }

    fn assign_address(
        &mut self,
        name: ProcessName,
        machine: usize,
    ) -> anyhow::Result<SocketAddrV4> {
        let next = &mut self.next_addresses[machine];
        let address = *self.assigned.entry(name).or_insert(*next);
        match next.port() {
            _ if address != *next => {}
            0 => next.set_ip(Ipv4Addr::from_bits(next.ip().to_bits() + 1)),
            port => next.set_port(
                port.checked_add(1).with_context(|| format!("no UDP port is left for {name}"))?,
            ),
        }
        Ok(address)
    }

    /// Returns the address of each peer in a process that is about to start on this machine.
    pub(super) fn list_addresses(&mut self, role: &Role) -> anyhow::Result<Vec<SocketAddrV4>> {
        let names = match role {
            Role::Router { .. } | Role::Edge { .. } => Vec::new(),
            Role::Viewers { viewers, .. } => {
                viewers.iter().copied().map(ProcessName::Viewers).collect()
            }
            _ => vec![role.get_name()],
        };
        let assign_address = |name| {
            let address = self.assign_address(name, self.machine)?;
            // A peer that cannot bind its port would relay everything, and falsify the report.
            UdpSocket::bind((Ipv4Addr::UNSPECIFIED, address.port()))
                .with_context(|| format!("cannot bind UDP port {} for {name}", address.port()))?;
            Ok(address)
        };
        names.into_iter().map(assign_address).collect()
    }
}

async fn resolve_address(address: &MachineAddress) -> anyhow::Result<SocketAddrV4> {
    let mut addresses = tokio::net::lookup_host(address.to_string()).await.into_iter().flatten();
    let first = addresses.find_map(|address| match address {
        SocketAddr::V4(address) => Some(address),
        SocketAddr::V6(_) => None,
    });
    first.with_context(|| format!("cannot resolve {address} to an IPv4 address"))
}
