//! What a router may do with a catalog that is not known to be up to date.

/// What the host knows about the local catalog. See `journal/router-recovery.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CatalogFreshness {
    /// It has every command that was committed before the router started.
    Current,
    /// It may lack a revocation or a deletion that other routers or, after a rollback, only an
    /// archive has. So the router refuses clients. It repairs, but discards no pack and deletes
    /// no last replica.
    Unconfirmed,
    /// A tab has presented a checkpoint that it lacks. The consequences are those of `Unconfirmed`.
    Contradicted,
    /// A tab has presented the checkpoint of a later restore. The router ends all sessions, because
    /// it would take the tabs from the restored routers.
    Superseded,
    /// A running router has a revision that it lacks. The router refuses tabs too, because it
    /// would neither list their replicas of that revision nor repair them.
    Outdated,
    /// An archive or a router has confirmed commands that the leader lacks. The router ends all
    /// sessions, because it would honor revoked links.
    RolledBack,
    /// The operator has removed the router, which gets no further withdrawals and ends all sessions.
    Removed,
}

impl CatalogFreshness {
    pub(crate) fn accepts_tabs(self) -> bool {
        matches!(self, Self::Current | Self::Unconfirmed | Self::Contradicted)
    }

    /// Returns whom the router refuses and why, unless the catalog is current.
    pub fn describe_refusal(self) -> Option<&'static str> {
        match self {
            Self::Current => None,
            Self::Unconfirmed => Some(
                "the router has restarted and refuses viewers and owners until a leader and the \
                 enrolled archive nodes confirm its catalog",
            ),
            Self::Contradicted => Some(
                "a tab has seen a withdrawal of access that the router's catalog lacks; the \
                 operator must connect the router or archive node that has it, or give it up with \
                 `blindcast routers confirm ID`",
            ),
            Self::Superseded => Some(
                "a tab has seen a later restore of the catalog; if that restore is given up, the \
                 operator must run `blindcast routers confirm ID`, and if its cluster is in use, \
                 move this router's data directory away",
            ),
            Self::RolledBack => Some(
                "an archive node or a router has confirmed commands that the cluster lacks; the \
                 operator must run `blindcast catalog restore` or `blindcast catalog discard`",
            ),
            Self::Removed => Some("the operator has removed this router"),
            Self::Outdated => Some(
                "the router has restarted and refuses all sessions until a leader updates its \
                 catalog",
            ),
        }
    }
}
