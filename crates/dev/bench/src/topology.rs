//! Which machine runs which node of a plan.

use std::{fmt, ops::Range, str::FromStr};

use anyhow::ensure;
use serde::{Deserialize, Serialize};

/// A machine's host name and the first of the consecutive ports that it uses.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct MachineAddress {
    pub(crate) host: String,
    pub(crate) port: u16,
}

impl FromStr for MachineAddress {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (host, port) = text.rsplit_once(':').ok_or("expected HOST:PORT")?;
        let port = port.parse().ok().filter(|port| (1..=60_000).contains(port));
        Ok(Self { host: host.to_owned(), port: port.ok_or("expected a PORT from 1 to 60000")? })
    }
}

impl fmt::Display for MachineAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.host, self.port)
    }
}

/// Machines that host the nodes of one kind in turn.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct MachineGroup(Range<usize>);

impl MachineGroup {
    pub(crate) fn contains(&self, machine: usize) -> bool {
        self.0.contains(&machine)
    }

    pub(crate) fn get_machine(&self, node: usize) -> usize {
        self.0.start + node % self.0.len()
    }

    /// Returns the nodes below `node_count` that `machine` hosts.
    pub(crate) fn list_nodes(&self, machine: usize, node_count: usize) -> Vec<usize> {
        (0..node_count).filter(|node| self.get_machine(*node) == machine).collect()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Topology {
    pub(crate) machine_count: usize,
    pub(crate) routers: MachineGroup,
    pub(crate) tabs: MachineGroup,
    /// Viewers, uploaders and the final readers.
    pub(crate) clients: MachineGroup,
}

impl Topology {
    /// Dedicates the first machines to routers and the last to clients. A kind with a count of 0
    /// shares the tabs' machines.
    pub(crate) fn new(
        machine_count: usize,
        router_machine_count: usize,
        client_machine_count: usize,
    ) -> anyhow::Result<Self> {
        ensure!(
            router_machine_count.saturating_add(client_machine_count) < machine_count,
            "--router-machines {router_machine_count} and --client-machines \
             {client_machine_count} leave none of the {machine_count} machines for tabs"
        );
        let tabs = router_machine_count..machine_count - client_machine_count;
        let create_group =
            |range: Range<usize>| MachineGroup(if range.is_empty() { tabs.clone() } else { range });
        Ok(Self {
            machine_count,
            routers: create_group(0..tabs.start),
            clients: create_group(tabs.end..machine_count),
            tabs: MachineGroup(tabs),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn separates_dedicated_machines() {
        let topology = Topology::new(6, 2, 1).unwrap();
        assert_eq!(topology.routers.list_nodes(1, 5), [1, 3]);
        assert_eq!(topology.tabs.list_nodes(2, 7), [0, 3, 6]);
        assert!(topology.tabs.list_nodes(1, 7).is_empty());
        assert_eq!(topology.clients.list_nodes(5, 3), [0, 1, 2]);
    }

    #[test]
    fn shares_tab_machines_by_default() {
        let topology = Topology::new(3, 1, 0).unwrap();
        assert_eq!(topology.clients, topology.tabs);
        assert!(Topology::new(3, 2, 1).is_err());
    }
}
