//! What a peer has measured about its network, and which pairs of peers can connect.

use serde::{Deserialize, Serialize};

/// The behavior of the NAT or firewall in front of a peer's IPv4 address (RFC 4787).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum NatBehavior {
    /// Not measured, so every connection is worth an attempt.
    #[default]
    Unknown,
    /// One public port for all destinations, which accepts datagrams from anyone.
    Open,
    /// One public port, which is not known to accept datagrams other than replies.
    Restricted,
    /// Another public port for each destination.
    Symmetric,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NatProfile {
    pub ipv4: NatBehavior,
    /// The peer has a global IPv6 address.
    pub has_ipv6: bool,
}

impl NatProfile {
    /// Returns whether a data channel is expected to open, provided that both peers have UDP.
    pub fn can_connect(self, other: Self) -> bool {
        use NatBehavior::{Restricted, Symmetric};
        (self.has_ipv6 && other.has_ipv6)
            || !matches!(
                (self.ipv4, other.ipv4),
                (Symmetric, Symmetric | Restricted) | (Restricted, Symmetric)
            )
    }

    /// Returns whether every peer with UDP is known to reach this one.
    pub fn is_open(self) -> bool {
        self.ipv4 == NatBehavior::Open
    }
}
