//! Who may read, delete and revoke.

use std::time::Duration;

use blindcast_catalog::{CatalogView, Command};
use blindcast_client_core::owner::{ClientEvent, OwnerClient, OwnerClientConfig};
use blindcast_client_core::reader::ReaderEvent;
use blindcast_format::{RentalId, SigningKey, Ticket, TicketId, TitleId, VerifiedHeader};
use blindcast_keys::{DelegatedTitle, Link, LinkIssuer, RootSecret};
use blindcast_protocol::health::TitleState;
use blindcast_protocol::owner::{Holders, NewPack, Request, RequestError, RequestResult, Response};
use blindcast_protocol::{Message, locate::Denial, mesh::MeshMessage};
use blindcast_sim::{AccessLink, Control};

use crate::{Cluster, Film, TIMEOUT, TITLE};

impl Cluster {
    pub(crate) fn send_request(&mut self, key: &SigningKey, request: Request) -> RequestResult {
        self.send_request_through(self.world.get_router_urls(), key, request)
    }

    fn send_request_through(
        &mut self,
        router_urls: Vec<String>,
        key: &SigningKey,
        request: Request,
    ) -> RequestResult {
        let (config, key) =
            (OwnerClientConfig { router_urls, ..self.create_client_config() }, key.clone());
        let create_client = move |now| OwnerClient::new(&config, key.clone(), now);
        let client =
            self.world.spawn(AccessLink::new(50.0, 30.0), create_client, |_, _, event| Some(event));
        self.world.call(client, |client, now| client.send_request(now, request));
        let result =
            self.world.run_until(TIMEOUT, |world| match world.take_events(client).pop()? {
                (_, ClientEvent::Response { result, .. }) => Some(result),
                _ => None,
            });
        result.expect("the request has a result")
    }

    pub(crate) fn is_delivered(&mut self, link: &Link) -> bool {
        matches!(self.open_link(link).1, ReaderEvent::TitleOpened { .. })
    }
}

#[test]
fn only_the_owner_and_the_operator_see_or_delete_a_title() {
    let mut cluster = Cluster::start(6);
    let pack = cluster.upload_film(&Film::default()).revision.packs[0];
    let [member, non_member] =
        [2, 3].map(|seed| RootSecret::from_bytes([seed; 32]).derive_signing_key());
    cluster.world.enroll_owner(member.get_public_key());
    let updated = cluster.world.get_catalog().get_title(TITLE).unwrap().updated;
    for key in [&member, &non_member] {
        for request in [
            Request::PrepareUpload { title: TITLE },
            Request::GetTitle { title: TITLE },
            Request::GetStatus { title: Some(TITLE) },
            Request::ConfirmPack { pack, nonce: None, source: None, holders: Holders::Tabs },
            Request::Announce { title: TITLE },
            Request::RevokeDelegate { title: TITLE, delegate: member.get_public_key() },
            Request::DeleteTitleVersion { title: TITLE, updated },
        ] {
            let result = cluster.send_request(key, request);
            assert!(matches!(result, Err(RequestError::Refused(_))), "{result:?}");
        }
    }
    let (owner, operator) = (cluster.owner.derive_signing_key(), cluster.world.get_operator_key());
    for (key, expected_count) in [(&owner, 1), (&member, 0), (&operator, 1)] {
        let result = cluster.send_request(key, Request::ListTitles);
        assert!(matches!(result, Ok(Response::Titles(titles)) if titles.len() == expected_count));
    }
    cluster.send_request(&operator, Request::DeleteTitleVersion { title: TITLE, updated }).unwrap();
    let result = cluster.send_request(&owner, Request::GetTitle { title: TITLE });
    assert_eq!(result.unwrap_err(), RequestError::TitleNotFound(TITLE));
    assert_eq!(cluster.assert_no_orphans(), [].into());
}

#[test]
fn delayed_copy_of_a_deletion_keeps_a_title_that_was_uploaded_again() {
    let (mut cluster, film) = (Cluster::start(6), Film::default());
    cluster.upload_film(&film);
    let owner = cluster.owner.derive_signing_key();
    let result = cluster.send_request(&owner, Request::GetTitle { title: TITLE });
    let Ok(Response::Title(summary)) = result else { panic!("{result:?}") };
    let deletion = Request::DeleteTitleVersion { title: TITLE, updated: summary.updated };
    cluster.send_request(&owner, deletion.clone()).unwrap();
    let result = cluster.send_request(&owner, deletion.clone());
    assert_eq!(result.unwrap_err(), RequestError::TitleNotFound(TITLE));

    let saved = cluster.upload_film(&film);
    let error = cluster.send_request(&owner, deletion).unwrap_err();
    assert!(error.to_string().contains("gained a revision"), "{error}");
    assert_eq!(cluster.assert_no_orphans(), [3].into());
    cluster.assert_readable(&saved.revision, &film);
}

#[test]
fn delegate_revokes_rentals_until_it_is_revoked() {
    let mut cluster = Cluster::start(6);
    let header = cluster.upload_film(&Film::default()).revision.get_header().clone();
    let issuer = cluster.create_delegate(&header, 5);
    let delegate = issuer.signing_key.get_public_key();
    let [first, second] = [1, 2].map(|rental| sign_rental_link(&issuer, &[rental]));
    assert!(cluster.is_delivered(&first) && cluster.is_delivered(&second));
    let request = create_revocation(&issuer, 2);
    assert!(cluster.send_request(&SigningKey::from_seed(&[6; 32]), request).is_err());
    cluster.revoke_rental(&issuer, 1).unwrap();
    assert!(!cluster.is_delivered(&first) && cluster.is_delivered(&second));

    let owner = cluster.owner.derive_signing_key();
    cluster.send_request(&owner, Request::RevokeDelegate { title: TITLE, delegate }).unwrap();
    assert!(!cluster.is_delivered(&second));
    assert!(cluster.revoke_rental(&issuer, 2).is_err());
}

#[test]
fn revoked_rentals_are_listed_and_stop_only_their_delegates_tickets_that_may_cover_them() {
    let mut cluster = Cluster::start(6);
    let header = cluster.upload_film(&Film::default()).revision.get_header().clone();
    let [issuer, other] = [5, 6].map(|seed| cluster.create_delegate(&header, seed));
    let revoked = [0, 7, u8::MAX];
    revoked.iter().for_each(|&rental| _ = cluster.revoke_rental(&issuer, rental).unwrap());
    for (issuer, expected, expected_rentals) in
        [(&issuer, [false, false, false, true], &revoked[..]), (&other, [true; 4], &[])]
    {
        let links = [
            sign_link(issuer, 1),
            sign_rental_link(issuer, &[0]),
            sign_rental_link(issuer, &[1, 7]),
            sign_rental_link(issuer, &[1; blindcast_format::MAX_TICKET_RENTAL_COUNT]),
        ];
        assert_eq!(links.map(|link| cluster.is_delivered(&link)), expected);
        let ticket = sign_rental_link(issuer, &[]).ticket.into();
        let result = cluster.send_request(&issuer.signing_key, Request::GetTicketStatus { ticket });
        let Ok(Response::TicketStatus { revoked_rentals, .. }) = result else {
            panic!("{result:?}")
        };
        assert_eq!(Vec::from_iter(revoked_rentals.iter().map(|id| id.0[0])), expected_rentals);
    }
}

#[test]
fn ticket_status_tells_a_deleted_title_from_one_that_the_catalog_lacks() {
    let mut cluster = Cluster::start(6);
    let header = cluster.upload_film(&Film::default()).revision.get_header().clone();
    let issuer = cluster.create_delegate(&header, 5);
    let fetch_denial = |cluster: &mut Cluster| {
        let ticket = sign_rental_link(&issuer, &[]).ticket.into();
        match cluster.send_request(&issuer.signing_key, Request::GetTicketStatus { ticket }) {
            Err(RequestError::Denied(denial)) => denial,
            result => panic!("{result:?}"),
        }
    };
    assert_eq!(fetch_denial(&mut Cluster::start(6)), Denial::NotFound);
    let owner = cluster.owner.derive_signing_key();
    let updated = cluster.world.get_catalog().get_title(TITLE).unwrap().updated;
    cluster.send_request(&owner, Request::DeleteTitleVersion { title: TITLE, updated }).unwrap();
    assert_eq!(fetch_denial(&mut cluster), Denial::Deleted);
}

#[test]
fn status_of_a_title_needs_no_leader() {
    let mut cluster = Cluster::start(6);
    let pack_count = cluster.upload_film(&Film::default()).revision.list_all_packs().count();
    for router in &cluster.world.list_routers()[..2] {
        cluster.world.control(*router, Control::Stop { is_silent: false });
    }
    cluster.world.run_for(Duration::from_secs(10));
    let owner = cluster.owner.derive_signing_key();
    let result = cluster.send_request(&owner, Request::GetStatus { title: Some(TITLE) });
    let Ok(Response::Status(status)) = result else { panic!("{result:?}") };
    assert_eq!((status.tab_count, status.packs.len()), (6, pack_count));
    assert_eq!(status.state, Some(TitleState::Safe));
    assert!(status.packs.iter().all(|pack| pack.holders.len() == 3));
}

impl Cluster {
    /// Returns the title's state as each router reports it.
    fn list_title_states(&mut self) -> Vec<Option<TitleState>> {
        let (owner, urls) = (self.owner.derive_signing_key(), self.world.get_router_urls());
        let get_state = |url| {
            let request = Request::GetStatus { title: Some(TITLE) };
            match self.send_request_through(vec![url], &owner, request) {
                Ok(Response::Status(status)) => status.state,
                result => panic!("{result:?}"),
            }
        };
        urls.into_iter().map(get_state).collect()
    }
}

/// The titles' metrics pass the same directory barrier.
#[test]
fn title_is_reported_as_lost_while_all_tabs_are_on_probation() {
    let mut cluster = Cluster::start(3);
    cluster.upload_film(&Film::default());
    for tab in cluster.tabs.clone() {
        cluster.world.set_behavior(tab, blindcast_testkit::plan::Behavior::Stall);
    }
    cluster.world.run_for(Duration::from_secs(300));
    for router in cluster.world.list_routers() {
        let tabs = cluster.world.call_router(router, |router, _| router.get_statistics().tabs);
        assert_eq!(tabs.unwrap().probation_count, 3);
    }
    assert_eq!(cluster.list_title_states(), [Some(TitleState::Lost); 3]);
}

/// Saves a title on three tabs that cannot write, and damages the block `blocks[n]` of each of tab `n`'s
/// packs. The tabs close, and return `interval_s` apart.
fn start_damaged_cluster(blocks: [u32; 3], interval_s: u64) -> Cluster {
    let mut cluster = Cluster::start(3);
    cluster.upload_film(&Film::default());
    for (tab, block) in cluster.tabs.clone().into_iter().zip(blocks) {
        cluster.world.make_read_only(tab);
        for pack in cluster.world.list_stored_packs(tab) {
            cluster.world.damage_blocks(tab, pack.serial, &[block]);
        }
        cluster.world.control(tab, Control::Stop { is_silent: false });
    }
    for tab in cluster.tabs.clone() {
        cluster.world.control(tab, Control::Start);
        cluster.world.run_for(Duration::from_secs(interval_s));
    }
    cluster.world.run_for(Duration::from_secs(60));
    cluster
}

#[test]
fn title_whose_damaged_replicas_have_every_block_is_not_reported_as_lost() {
    let mut cluster = start_damaged_cluster([0, 1, 2], 0);
    assert_eq!(cluster.list_title_states(), [Some(TitleState::Damaged); 3]);
    cluster.tabs.iter().for_each(|tab| cluster.world.make_writable(*tab));
    cluster.world.run_for(Duration::from_secs(600));
    assert_eq!(cluster.list_title_states(), [Some(TitleState::Safe); 3]);
}

#[test]
fn title_whose_replicas_all_lack_one_block_is_reported_as_lost() {
    let mut cluster = start_damaged_cluster([0; 3], 0);
    assert_eq!(cluster.list_title_states(), [Some(TitleState::Lost); 3]);
    for router in cluster.world.list_routers() {
        cluster.world.control(router, Control::Stop { is_silent: false });
        cluster.world.run_for(Duration::from_secs(30));
        cluster.world.control(router, Control::Start);
        cluster.world.run_for(Duration::from_secs(30));
        assert_eq!(cluster.list_title_states(), [Some(TitleState::Lost); 3]);
    }
}

#[test]
fn state_of_a_damaged_title_does_not_depend_on_when_its_tabs_return() {
    for (blocks, expected) in [([0, 1, 2], TitleState::Damaged), ([0; 3], TitleState::Lost)] {
        for interval_s in [1, 5, 12, 60] {
            let states = start_damaged_cluster(blocks, interval_s).list_title_states();
            assert_eq!(states, [Some(expected); 3], "interval_s {interval_s}");
        }
    }
}

#[test]
fn router_whose_directory_is_behind_reports_no_loss() {
    let mut cluster = Cluster::start(3);
    cluster.upload_film(&Film::default());
    for tab in cluster.tabs.clone() {
        cluster.world.control(tab, Control::Stop { is_silent: false });
    }
    cluster.world.run_for(Duration::from_secs(10));
    assert_eq!(cluster.list_title_states(), [Some(TitleState::Lost); 3]);

    // Heartbeats pass, and the streams of updates and requests stall.
    for router in cluster.world.list_routers() {
        cluster.world.intercept_received(router, |_, message| {
            if let Message::Mesh(MeshMessage::Batch(batch)) = message {
                (batch.updates, batch.requests) = Default::default();
            }
            true
        });
    }
    cluster.world.control(cluster.tabs[0], Control::Start);
    cluster.world.run_for(Duration::from_secs(10));
    let mut states = cluster.list_title_states();
    states.sort();
    assert_eq!(states, [None, None, Some(TitleState::Degraded)]);
}

#[test]
fn pack_length_fits_the_quotas_of_tabs_that_have_just_registered() {
    for delay_ms in [0, 300, 600] {
        let mut cluster = Cluster::start(0);
        cluster.world.run_for(Duration::from_millis(delay_ms));
        cluster.world.start_tabs(3, AccessLink::new(50.0, 30.0), 8 << 20);
        let owner = cluster.owner.derive_signing_key();
        let result = cluster.send_request(&owner, Request::PrepareUpload { title: TITLE });
        let Ok(Response::UploadContext(context)) = result else { panic!("{result:?}") };
        assert_eq!(context.target_pack_length, 1 << 20, "delay {delay_ms} ms");
    }
}

#[test]
fn long_requests_and_responses_pass_for_members_only() {
    let mut cluster = Cluster::start(3);
    let create_pack = |index: u32| {
        let id = std::array::from_fn(|position| index.to_le_bytes()[position % 4]);
        NewPack { id: blindcast_format::PackId(id), length: 1, is_parity: false }
    };
    let request = Request::Reserve {
        lease: 1,
        title: TitleId([2; 16]),
        duration: TIMEOUT,
        packs: (0..10_000).map(create_pack).collect(),
        planned_bytes: 0,
        has_optional_parity: false,
    };
    let result = cluster.send_request(&SigningKey::from_seed(&[6; 32]), request.clone());
    assert!(result.unwrap_err().to_string().contains("exceeds the limit"));
    let result = cluster.send_request(&cluster.owner.derive_signing_key(), request);
    let Ok(Response::Reserved(blindcast_protocol::owner::Reservation { packs, .. })) = result
    else {
        panic!("{result:?}")
    };
    assert!(packs.iter().map(|pack| pack.id).eq((0..10_000).map(|index| create_pack(index).id)));
}

#[test]
fn removed_member_can_neither_see_nor_change_its_title() {
    let mut cluster = Cluster::start(6);
    cluster.upload_film(&Film::default());
    let owner = cluster.owner.derive_signing_key();
    let updated = cluster.world.get_catalog().get_title(TITLE).unwrap().updated;
    cluster.world.commit(Command::RemoveMember { key: owner.get_public_key() }).unwrap();
    for request in [
        Request::ListTitles,
        Request::GetTitle { title: TITLE },
        Request::Announce { title: TITLE },
        Request::RevokeDelegate { title: TITLE, delegate: owner.get_public_key() },
        Request::DeleteTitleVersion { title: TITLE, updated },
    ] {
        let error = cluster.send_request(&owner, request).unwrap_err();
        assert!(error.to_string().contains("not an enrolled member"), "{error}");
    }
}

#[test]
fn delegate_learns_whether_its_title_is_frozen() {
    let mut cluster = Cluster::start(6);
    let saved = cluster.upload_film(&Film::default());
    let delegate = SigningKey::from_seed(&[5; 32]);
    let DelegatedTitle { delegation, .. } = DelegatedTitle::create(
        &cluster.owner,
        saved.revision.get_header(),
        delegate.get_public_key(),
        None,
    );
    for (command, is_frozen) in [
        (Command::SetTakedown { title: TITLE, is_taken_down: true }, true),
        (Command::SetTakedown { title: TITLE, is_taken_down: false }, false),
        (Command::RemoveMember { key: delegation.get_signer() }, true),
    ] {
        cluster.world.commit(command).unwrap();
        let request = Request::CheckOwner { delegation: delegation.clone().into() };
        assert_eq!(cluster.send_request(&delegate, request).is_err(), is_frozen);
    }
}

impl Cluster {
    fn create_delegate(&self, header: &VerifiedHeader, seed: u8) -> LinkIssuer {
        let signing_key = SigningKey::from_seed(&[seed; 32]);
        let DelegatedTitle { title_key, delegation, .. } =
            DelegatedTitle::create(&self.owner, header, signing_key.get_public_key(), None);
        LinkIssuer { header: header.clone(), title_key, signing_key, delegation: Some(delegation) }
    }

    fn revoke_rental(&mut self, issuer: &LinkIssuer, rental: u8) -> RequestResult {
        self.send_request(&issuer.signing_key, create_revocation(issuer, rental))
    }

    fn remove_and_restrict_owner(&mut self, revoked_period: Option<Duration>) {
        let key = self.owner.derive_signing_key().get_public_key();
        self.world.commit(Command::RemoveAndRestrictMember { key, revoked_period }).unwrap();
    }
}

fn create_revocation(issuer: &LinkIssuer, rental: u8) -> Request {
    let delegation = Box::new(issuer.delegation.clone().unwrap());
    Request::RevokeRental { rental: RentalId([rental; 16]), delegation }
}

fn sign_rental_link(issuer: &LinkIssuer, rentals: &[u8]) -> Link {
    let link = sign_link(issuer, 1);
    let (key, claims) = (&issuer.signing_key, link.ticket.get_unverified_claims().clone());
    let ids = rentals.iter().map(|&rental| RentalId([rental; 16])).collect();
    Link { ticket: Ticket::issue_for_rentals(key, issuer.delegation.clone(), claims, ids), ..link }
}

fn sign_link(issuer: &LinkIssuer, ticket_id: u64) -> Link {
    issuer.issue_link(&[], TicketId(ticket_id), None).unwrap()
}

#[test]
fn removal_keeps_earlier_links_and_refuses_whatever_the_key_signs_later() {
    let mut cluster = Cluster::start(6);
    let header = cluster.upload_film(&Film::default()).revision.get_header().clone();
    let owner = LinkIssuer::for_owner(&cluster.owner, header.clone());
    let [storefront, later_delegate] = [5, 6].map(|seed| cluster.create_delegate(&header, seed));
    let [registered, opened] = [1, 2].map(|ticket_id| sign_link(&owner, ticket_id));
    let register_link =
        |link: &Link| Request::RegisterTicket { ticket: link.ticket.clone().into() };
    cluster.send_request(&owner.signing_key, register_link(&registered)).unwrap();
    assert!(cluster.is_delivered(&opened) && cluster.is_delivered(&sign_link(&storefront, 3)));
    cluster.world.run_for(Duration::from_secs(1));
    cluster.remove_and_restrict_owner(None);

    let reused_id = owner.issue_link(&[], TicketId(1), Some(u64::MAX)).unwrap();
    let later_links = [sign_link(&owner, 4), reused_id, sign_link(&later_delegate, 1)];
    for link in &later_links {
        assert!(cluster.send_request(&owner.signing_key, register_link(link)).is_err());
        assert!(!cluster.is_delivered(link));
    }
    let rental = sign_rental_link(&storefront, &[5]);
    let request = Request::RevokeTicket { title: TITLE, ticket: TicketId(1) };
    assert!(cluster.send_request(&owner.signing_key, request).is_err());
    assert!(cluster.revoke_rental(&later_delegate, 5).is_err());
    assert!([&registered, &opened, &rental].iter().all(|link| cluster.is_delivered(link)));
    cluster.revoke_rental(&storefront, 5).unwrap();
    assert!(!cluster.is_delivered(&rental));

    cluster.world.enroll_owner(owner.signing_key.get_public_key());
    assert!(later_links.iter().all(|link| cluster.is_delivered(link)));
}

#[test]
fn removal_revokes_the_links_and_delegations_registered_since_a_theft() {
    let mut cluster = Cluster::start(6);
    let header = cluster.upload_film(&Film::default()).revision.get_header().clone();
    let owner = LinkIssuer::for_owner(&cluster.owner, header.clone());
    let [earlier, later] = [1, 2].map(|seed| {
        let delegate = cluster.create_delegate(&header, seed);
        let links = [&owner, &delegate].map(|issuer| sign_link(issuer, seed.into()));
        assert!(links.iter().all(|link| cluster.is_delivered(link)));
        cluster.world.run_for(Duration::from_secs(20));
        links
    });
    cluster.remove_and_restrict_owner(Some(Duration::from_secs(30)));
    assert!(earlier.iter().all(|link| cluster.is_delivered(link)));
    assert!(!later.iter().any(|link| cluster.is_delivered(link)));
}

#[test]
fn frozen_owner_s_delegate_revokes_no_link_of_another_issuer() {
    let mut cluster = Cluster::start(6);
    let header = cluster.upload_film(&Film::default()).revision.get_header().clone();
    let owner = LinkIssuer::for_owner(&cluster.owner, header.clone());
    let [storefront, delegate] = [5, 6].map(|seed| cluster.create_delegate(&header, seed));
    let links = [&owner, &storefront, &delegate].map(|issuer| sign_link(issuer, 1));
    let key = owner.signing_key.get_public_key();
    cluster.world.commit(Command::RemoveMember { key }).unwrap();
    cluster.revoke_rental(&delegate, 1).unwrap();
    assert_eq!(links.map(|link| cluster.is_delivered(&link)), [true, true, false]);
}
