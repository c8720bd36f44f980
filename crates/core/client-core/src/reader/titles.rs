//! Keeps each title open on both routers, so that either can answer a seek at once.

use std::time::Duration;

use blindcast_format::{MerkleRoot, SignedHeader, Ticket, VerifiedHeader};
use blindcast_protocol::{
    Priority, RequestId, RouterId, Timestamp,
    locate::{Denial, LANE_COUNT, LocateMessage},
    signal::Source,
    upgrade::EarlyOpen,
};
use blindcast_transfer::Endpoint;

use crate::reader::{ReadError, Reader, ReaderEvent, ReplyError, later_segments::LaterSegments};

/// Covers a failover and the election of a leader, which a router needs for a title that it lacks.
const OPEN_TIMEOUT: Duration = Duration::from_secs(10);
const OPEN_RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Added to two round trips before unanswered routers are pinged. It is long, because the viewers of a
/// premiere open a title together, and would all replace routers that are only busy.
const OPEN_REPLY_MARGIN: Duration = Duration::from_millis(500);

#[derive(Debug)]
pub(crate) struct Title {
    pub(crate) ticket: Ticket,
    /// Identifies the current ticket in replies.
    request: RequestId,
    pub(crate) header: Option<VerifiedHeader>,
    /// Routers to which the current ticket was sent in their current session.
    routers: Vec<RouterId>,
    pending: Option<PendingOpen>,
    pub(crate) premiere: Option<Premiere>,
    pub(crate) lanes: Vec<Option<Source>>,
    pub(crate) later_segments: Option<Box<LaterSegments>>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Premiere {
    pub(crate) warm_at: Timestamp,
    pub(crate) ends_at: Timestamp,
    pub(crate) stage: LaneStage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LaneStage {
    Unrequested,
    Connecting,
    Connected,
    /// The channels have carried data, which has opened their congestion windows.
    Warm,
}

#[derive(Debug)]
struct PendingOpen {
    /// The routers that were asked for the header in their current session.
    header_routers: Vec<RouterId>,
    /// One of them is late or has failed. Until then only one is asked, because a film's header has about 20 kB.
    is_hedged: bool,
    /// When to ping the routers. `None` while no reply is expected.
    check_at: Option<Timestamp>,
    retry_at: Timestamp,
    fails_at: Timestamp,
    error: Option<ReadError>,
}

impl PendingOpen {
    /// Returns whether to ask `router`, one of `routers`, for the header. `is_new` is set if it lacks the ticket.
    fn select_header_router(
        &mut self,
        router: RouterId,
        is_new: bool,
        routers: &[RouterId],
    ) -> bool {
        self.header_routers
            .retain(|asked| routers.contains(asked) && !(is_new && *asked == router));
        let is_selected = self.header_routers.is_empty()
            || (self.is_hedged && !self.header_routers.contains(&router));
        self.header_routers.extend(is_selected.then_some(router));
        is_selected
    }
}

impl Title {
    /// The next read then asks a router, which replaces those lanes.
    pub(crate) fn remove_failed_lanes(&mut self, now: Timestamp, endpoint: &Endpoint) {
        let has_failed = |source: &mut Source| {
            endpoint.list_failed_peers(now).any(|peer| peer == source.get_id())
                || endpoint.list_connected_peers().all(|peer| peer != source.get_id())
        };
        if self.lanes.iter_mut().filter_map(|lane| lane.take_if(has_failed)).count() > 0 {
            let has_lanes = self.lanes.iter().any(Option::is_some);
            self.later_segments.take_if(|later| !(has_lanes && later.is_binding()));
        }
    }

    pub(crate) fn get_timeout(&self) -> Option<Timestamp> {
        self.get_retry_time()
            .into_iter()
            .chain(self.pending.as_ref().and_then(|pending| pending.check_at))
            .chain(self.premiere.map(|premiere| premiere.warm_at))
            .min()
    }

    fn get_retry_time(&self) -> Option<Timestamp> {
        self.pending.as_ref().map(|pending| pending.retry_at)
    }
}

impl Reader {
    pub(crate) fn start_open(&mut self, now: Timestamp, ticket: Ticket) {
        let root = ticket.get_root();
        let (header, lanes) = self
            .titles
            .remove(&root)
            .map_or((None, vec![None; LANE_COUNT]), |title| (title.header, title.lanes));
        let pending = PendingOpen {
            header_routers: Vec::new(),
            is_hedged: false,
            check_at: None,
            retry_at: now + OPEN_RETRY_INTERVAL,
            fails_at: now + OPEN_TIMEOUT,
            error: None,
        };
        let request = self.allocate_request();
        self.titles.insert(
            root,
            Title {
                ticket,
                request,
                header,
                routers: Vec::new(),
                pending: Some(pending),
                premiere: None,
                lanes,
                later_segments: None,
            },
        );
        self.open_titles_on_new_routers(now);
    }

    pub(crate) fn open_titles_on_new_routers(&mut self, now: Timestamp) {
        let check_at =
            now + 2 * self.endpoint.get_gateway_rtt().unwrap_or_default() + OPEN_REPLY_MARGIN;
        let routers = self.endpoint.list_request_routers();
        for title in self.titles.values_mut() {
            for &router in &routers {
                let pending = title.pending.as_mut().filter(|_| title.header.is_none());
                let is_new = !title.routers.contains(&router);
                let needs_header = pending
                    .is_some_and(|pending| pending.select_header_router(router, is_new, &routers));
                if !is_new && !needs_header {
                    continue;
                }
                let ticket = Box::new(title.ticket.clone());
                let open = LocateMessage::Open { request: title.request, ticket, needs_header };
                self.endpoint.send_to_router(router, Priority::Control, open);
                if let Some(pending) = &mut title.pending {
                    pending.check_at.get_or_insert(check_at);
                }
            }
            title.routers.clone_from(&routers);
        }
    }

    pub(crate) fn reopen_title(&mut self, now: Timestamp, root: MerkleRoot, router: RouterId) {
        if let Some(title) = self.titles.get_mut(&root) {
            title.routers.retain(|known| *known != router);
        }
        self.open_titles_on_new_routers(now);
    }

    pub(crate) fn handle_opened(
        &mut self,
        now: Timestamp,
        router: RouterId,
        request: RequestId,
        reply: Result<Option<SignedHeader>, Denial>,
    ) {
        let Some((&root, title)) =
            self.titles.iter_mut().find(|(_, title)| title.request == request)
        else {
            return;
        };
        let Some(pending) = &mut title.pending else {
            // A new router refuses a ticket that has ended since the title was opened.
            if let Some(denial) = reply.err().filter(|denial| *denial != Denial::Unavailable) {
                self.fail_reads(root, &denial.into());
            }
            return;
        };
        let result = match (reply, title.header.clone()) {
            (Err(denial), _) => Err(denial.into()),
            (Ok(_), Some(header)) => Ok(header),
            (Ok(Some(signed)), None) => VerifiedHeader::verify(signed, root)
                .map_err(|error| ReadError::from_reply(router, error)),
            (Ok(None), None) if !pending.header_routers.contains(&router) => return,
            (Ok(None), None) => Err(ReadError::from_reply(router, ReplyError::MissingHeader)),
        };
        match result {
            Ok(header) => self.complete_open(now, header),
            // The other router, or a later attempt, may succeed.
            Err(
                error @ (ReadError::InvalidReply { .. } | ReadError::Denied(Denial::Unavailable)),
            ) => {
                (pending.error, pending.is_hedged) = (Some(error), true);
                self.open_titles_on_new_routers(now);
            }
            Err(error) => self.fail_open(root, error),
        }
    }

    /// A player needs the header before it can name the chunks of its first seek.
    pub(crate) fn create_early_open(&self) -> Option<Box<EarlyOpen>> {
        let title = self.titles.values().find(|title| title.header.is_none())?;
        Some(Box::new(EarlyOpen { request: title.request, ticket: title.ticket.clone() }))
    }

    /// Ignores an invalid `header`. The title is opened again behind the hello, where errors are reported.
    pub(crate) fn handle_early_header(
        &mut self,
        now: Timestamp,
        request: RequestId,
        header: SignedHeader,
    ) {
        let mut titles = self.titles.iter();
        if let Some((&root, _)) =
            titles.find(|(_, title)| title.request == request && title.pending.is_some())
            && let Ok(header) = VerifiedHeader::verify(header, root)
        {
            self.complete_open(now, header);
        }
    }

    fn complete_open(&mut self, now: Timestamp, header: VerifiedHeader) {
        if let Some(title) = self.titles.get_mut(&header.get_root()) {
            (title.header, title.pending) = (Some(header.clone()), None);
        }
        self.events.push_back(ReaderEvent::TitleOpened { header });
        self.resend_lost_locates(now);
    }

    fn fail_reads(&mut self, root: MerkleRoot, error: &ReadError) {
        let reads: Vec<_> =
            self.reads.iter().filter(|(_, read)| read.root == root).map(|(&id, _)| id).collect();
        reads.into_iter().for_each(|read| self.fail_read(read, error.clone()));
    }

    fn fail_open(&mut self, root: MerkleRoot, error: ReadError) {
        self.titles.remove(&root);
        self.fail_reads(root, &error);
        self.events.push_back(ReaderEvent::OpenFailed { root, error });
    }

    pub(crate) fn handle_open_timeouts(&mut self, now: Timestamp) {
        let mut is_late = false;
        for pending in self.titles.values_mut().filter_map(|title| title.pending.as_mut()) {
            if pending.check_at.take_if(|check_at| *check_at <= now).is_some() {
                (pending.is_hedged, is_late) = (true, true);
            }
        }
        if is_late {
            self.endpoint.check_routers(now);
            self.open_titles_on_new_routers(now);
        }
        while let Some((&root, title)) = self
            .titles
            .iter_mut()
            .find(|(_, title)| title.get_retry_time().is_some_and(|at| at <= now))
        {
            let pending = title.pending.as_mut().expect("only a pending title has a timeout");
            if pending.fails_at <= now {
                let error = pending.error.take().unwrap_or_else(|| self.create_unreachable_error());
                self.fail_open(root, error);
            } else {
                pending.retry_at = now + OPEN_RETRY_INTERVAL;
                title.routers.clear();
                if let Some(error @ ReadError::Denied(Denial::Unavailable)) = &pending.error {
                    self.endpoint.replace_gateway(now, &error.to_string());
                }
                self.open_titles_on_new_routers(now);
            }
        }
    }
}
