//! Faults that show only when a router compares its status with those of the others.

use anyhow::anyhow;

use crate::{
    RouterStatus,
    faults::FaultKind,
    raft::clocks::{MAX_CLOCK_OFFSET_S, is_clock_confirmed},
    server::Server,
    store::StoreFailure,
};

#[derive(Debug, PartialEq)]
enum CatalogComparison {
    Equal,
    /// Another router has other rows, and no majority of the voters agrees with either.
    Undecided,
    Outvoted,
}

/// `digests` are those of the routers at this router's log index, each with whether it votes.
fn compare_digests(own: &str, digests: &[(&str, bool)], voter_count: usize) -> CatalogComparison {
    let has_majority = |digest: &str| {
        2 * digests.iter().filter(|other| **other == (digest, true)).count() > voter_count
    };
    let mut others = digests.iter().map(|(digest, _)| *digest).filter(|digest| *digest != own);
    if has_majority(own) || others.clone().next().is_none() {
        CatalogComparison::Equal
    } else if others.any(has_majority) {
        CatalogComparison::Outvoted
    } else {
        CatalogComparison::Undecided
    }
}

impl Server {
    /// Fails, after moving the catalog aside, if most voters have other rows at the same log index.
    pub(crate) fn compare_statuses(&self, statuses: &[&RouterStatus]) -> anyhow::Result<()> {
        let replica = &self.replica;
        let Some(own) = statuses.iter().find(|status| status.id == replica.config.id) else {
            return Ok(());
        };
        let times_s: Vec<_> = statuses.iter().map(|status| status.wall_time_s).collect();
        if !is_clock_confirmed(own.wall_time_s, &times_s) {
            let cause = format!("the clock is over {MAX_CLOCK_OFFSET_S} s from other routers'");
            replica.faults.record(FaultKind::Clock, cause);
        }
        let Some(digest) = &own.catalog.digest else { return Ok(()) };
        let digests: Vec<_> = (statuses.iter())
            .filter(|status| status.catalog.applied_index == own.catalog.applied_index)
            // A catalog with other commands is no damaged copy, and only a leader that covers it
            // may replace it.
            .filter(|status| status.catalog.last_command == own.catalog.last_command)
            .filter_map(|status| {
                Some((status.catalog.digest.as_deref()?, own.voters.contains(&status.id)))
            })
            .collect();
        match compare_digests(digest, &digests, own.voters.len()) {
            CatalogComparison::Equal => {}
            CatalogComparison::Undecided => {
                let cause = "the catalog differs from another router's at the same log index";
                replica.faults.record(FaultKind::Catalog, cause.to_owned());
            }
            CatalogComparison::Outvoted => {
                replica.store.quarantine()?;
                return Err(anyhow!("the catalog differs from most voters'").context(StoreFailure));
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use blindcast_catalog::{schema::Takedowns, table::WriteTables};
    use blindcast_format::TitleId;

    use super::{CatalogComparison::*, *};
    use crate::test_cluster::TestCluster;

    #[test]
    fn router_with_other_rows_moves_its_catalog_aside() {
        let mut cluster = TestCluster::<3>::start();
        let replicas = cluster.routers.each_ref().map(|router| router.server.replica.clone());
        let catalog = &replicas[2].store.catalog;
        catalog.write(|tables| Ok(tables.insert::<Takedowns>(TitleId([1; 16]), ())?)).unwrap();
        let failure = async {
            tokio::time::timeout(Duration::from_secs(60), cluster.routers[2].wait()).await
        };
        assert!(cluster.runtime.block_on(failure).unwrap().unwrap_err().is::<StoreFailure>());
        let quarantines = replicas.map(|replica| replica.store.describe_quarantine().is_some());
        assert_eq!(quarantines, [false, false, true]);
    }

    #[test]
    fn only_a_majority_of_the_voters_outvotes_a_catalog() {
        let digests = [("a", true), ("b", true), ("b", true), ("a", false), ("a", false)];
        assert_eq!(compare_digests("a", &digests, 3), Outvoted);
        assert_eq!(compare_digests("b", &digests, 3), Equal);
        assert_eq!(compare_digests("a", &digests, 5), Undecided);
        assert_eq!(compare_digests("a", &digests[..1], 5), Equal);
    }
}
