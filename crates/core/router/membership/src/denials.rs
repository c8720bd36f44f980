//! Withdrawals of access that another router has applied and this one has not.
//!
//! They are kept only in memory: a restarted router serves no viewer until its catalog has every
//! command that was committed before its start.

use blindcast_catalog::{AccessError, CatalogView, CredentialStatus};
use blindcast_format::{TitleId, VerifiedTicket};
use blindcast_protocol::session::{AccessDenial, CredentialId};
use rustc_hash::FxHashMap;

#[derive(Default)]
pub struct RelayedDenials {
    /// Every denial with a lower number is in the catalog or in `numbers`.
    known_count: u64,
    /// The latest number of each denial that the catalog lacks.
    numbers: FxHashMap<AccessDenial, u64>,
}

impl RelayedDenials {
    pub(crate) fn get_known_count(&self) -> u64 {
        self.known_count
    }

    /// Forgets the denials that `catalog` has applied, so that it decides about later changes.
    pub(crate) fn remove_applied(&mut self, catalog: &dyn CatalogView) {
        let applied_count = catalog.count_denials();
        self.known_count = self.known_count.max(applied_count);
        self.numbers.retain(|_, number| *number >= applied_count);
    }

    /// Adds consecutive denials, unless they leave a gap after the known ones.
    pub(crate) fn extend(&mut self, first_number: u64, denials: &[AccessDenial]) {
        for (number, denial) in (first_number..).zip(denials) {
            if number == self.known_count {
                self.numbers.insert(*denial, number);
                self.known_count += 1;
            }
        }
    }

    pub fn is_unapplied(&self, catalog: &dyn CatalogView, denial: AccessDenial) -> bool {
        // The catalog may have applied a denial, and a command that undoes it, since `remove_applied`.
        self.numbers.get(&denial).is_some_and(|number| *number >= catalog.count_denials())
    }

    pub fn check_ticket(
        &self,
        catalog: &dyn CatalogView,
        title: TitleId,
        ticket: &VerifiedTicket,
    ) -> Result<(), AccessError> {
        let id = ticket.get_claims().id;
        let delegate = ticket.get_delegate().into_iter().flat_map(|key| {
            [AccessDenial::Delegate(title, key), AccessDenial::DelegatedTicket(title, key, id)]
        });
        let credential = CredentialId::from(ticket);
        let is_unapplied = |denial| self.is_unapplied(catalog, denial);
        let is_refused_credential =
            is_unapplied(AccessDenial::UnregisteredCredentials(credential.owner))
                && catalog.get_credential_status(credential) != CredentialStatus::Registered;
        let rentals = self.numbers.keys().copied().filter(|denial| {
            let (denied_title, key, rental) = match *denial {
                AccessDenial::DelegatedRental(title, key, rental) => (title, key, Some(rental)),
                AccessDenial::DelegatedInterval(title, key, _) => (title, key, None),
                _ => return false,
            };
            (denied_title, Some(key)) == (title, ticket.get_delegate())
                && (ticket.get_rental_ids())
                    .is_none_or(|ids| rental.is_some_and(|rental| ids.contains(&rental)))
        });
        if delegate.chain([AccessDenial::Ticket(title, id)]).chain(rentals).any(is_unapplied) {
            return Err(AccessError::Revoked);
        }
        let is_suspended = is_refused_credential
            || [AccessDenial::Title(title), AccessDenial::Credential(credential)]
                .into_iter()
                .any(is_unapplied);
        if is_suspended { Err(AccessError::Suspended) } else { Ok(()) }
    }
}
