//! The sending side of links.

use blindcast_protocol::{LinkId, Message, Priority, RequestId, transfer::TransferMessage};

use super::{
    Interface, Packet, Progress, QueuedMessage,
    model::{Path, estimate_wire_length, get_congestion, to_duration},
    to_seconds,
};
use crate::signal::{Context, Signal};

/// Bytes up to which a control message bypasses the fluid model.
const MAX_SHORT_LENGTH: f64 = 4096.0;

impl Interface {
    pub(super) fn send(
        &mut self,
        context: &mut Context<'_>,
        id: LinkId,
        priority: Priority,
        message: Message,
    ) {
        let Some(link) = self.links.get_mut(&id).filter(|link| !link.is_closing) else { return };
        let length = estimate_wire_length(link.kind, &message);
        let queued = QueuedMessage { priority, message, length, progress: None };
        let index = link.queue.partition_point(|other| other.priority <= priority);
        let now_s = to_seconds(context.now);
        if index == 0 && link.is_open && queued.is_short() {
            return self.send_short(context, id, queued);
        }
        if index == 0 && std::mem::take(&mut link.is_sending) {
            let remaining_length = self.uplink.stop_flow(now_s, id).expect("the link is sending");
            link.window.active_s = now_s;
            link.queue[0].progress.as_mut().expect("a flow has started").remaining_length =
                remaining_length;
        }
        link.queue.insert(index, queued);
        if index == 0 {
            link.queue_delay_s = self.uplink.get_queue_delay_s(now_s);
            self.start_next_message(context, id);
        }
    }

    pub(crate) fn get_sent_bytes(&self, context: &Context<'_>) -> u64 {
        self.uplink.get_sent_length(to_seconds(context.now))
    }

    pub(super) fn discard(&mut self, id: LinkId, request: RequestId) {
        let Some(link) = self.links.get_mut(&id) else { return };
        link.queue.retain(|queued| match &queued.message {
            Message::Transfer(TransferMessage::Data { request: other, .. }) => {
                *other != request || queued.progress.is_some()
            }
            _ => true,
        });
    }

    pub(super) fn close(&mut self, context: &mut Context<'_>, id: LinkId) {
        let Some(link) = self.links.get_mut(&id) else { return };
        link.is_closing = true;
        link.queue.retain(|queued| queued.priority == Priority::Control);
        if link.queue.is_empty() || !link.is_open {
            self.finish_closing(context, id);
        }
    }

    /// Sends the messages whose flows have finished.
    pub(crate) fn handle_uplink_timer(&mut self, context: &mut Context<'_>) {
        if !self.uplink_timer.fire(context.now) {
            return;
        }
        let now_s = to_seconds(context.now);
        while let Some(id) = self.uplink.pop_finished(now_s) {
            let link = self.links.get_mut(&id).expect("a flow ends with its link");
            (link.is_sending, link.window.active_s) = (false, now_s);
            let queued = link.queue.pop_front().expect("a flow is a queued message");
            let progress = queued.progress.expect("a flow has started");
            let delay_s = link.queue_delay_s + progress.recovery_s;
            self.send_packet(context, id, queued, delay_s, now_s - progress.started_s);
            self.start_next_message(context, id);
        }
    }

    /// Starts or resumes the first queued message of a link, if the link is open and idle.
    pub(super) fn start_next_message(&mut self, context: &mut Context<'_>, id: LinkId) {
        let now_s = to_seconds(context.now);
        while let Some(link) =
            self.links.get_mut(&id).filter(|link| link.is_open && !link.is_sending)
        {
            if let Some(queued) = link.queue.pop_front_if(|queued| queued.is_short()) {
                self.send_short(context, id, queued);
                continue;
            }
            let backlog_length = link.queue.get(1).map_or(0.0, |next| next.length);
            let Some(queued) = link.queue.front_mut() else {
                if link.is_closing {
                    self.finish_closing(context, id);
                }
                return;
            };
            let progress = *queued.progress.get_or_insert_with(|| {
                let paced_rate = self.uplink.get_paced_rate(queued.priority);
                let congestion = get_congestion(link.kind);
                let path = Path {
                    latency_s: link.path.latency_s + self.uplink.get_queue_delay_s(now_s) / 2.0,
                    bottleneck_bytes_per_s: link.path.bottleneck_bytes_per_s.min(paced_rate),
                    loss_ratio: link.path.loss_ratio
                        + self.uplink.get_congestion_loss_ratio(
                            now_s,
                            2.0 * link.path.latency_s,
                            congestion.packet_length,
                        ),
                };

                let transmission = link.window.transmit(
                    now_s,
                    queued.length,
                    backlog_length,
                    congestion,
                    &path,
                    &mut self.rng,
                );
                // If only the pacer limits the message, it must speed up when the pacing rate rises.
                let rate = queued.length / transmission.duration_s;
                Progress {
                    started_s: now_s,
                    remaining_length: queued.length,
                    max_rate: if rate >= 0.999 * paced_rate {
                        link.path.bottleneck_bytes_per_s
                    } else {
                        rate
                    },
                    recovery_s: transmission.recovery_s,
                }
            });
            link.is_sending = true;
            self.uplink.start_flow(
                now_s,
                id,
                queued.priority,
                progress.remaining_length,
                progress.max_rate,
            );
        }
    }

    /// Forgets a link without telling its other end.
    pub(super) fn remove_link(&mut self, context: &Context<'_>, id: LinkId) -> Option<super::Link> {
        let link = self.links.remove(&id)?;
        if link.is_sending {
            self.uplink.stop_flow(to_seconds(context.now), id);
        }
        Some(link)
    }

    fn finish_closing(&mut self, context: &mut Context<'_>, id: LinkId) {
        let Some(link) = self.remove_link(context, id) else { return };
        // Before a handshake, the other end does not know this one and times out by itself.
        if let Some(to) = link.remote.filter(|_| link.path.latency_s > 0.0) {
            let time = link.get_close_time(context.now, &self.access_link);
            self.transmit(context, to.host, time, Signal::Packet(Packet::Close { to }));
        }
    }

    fn send_short(&mut self, context: &mut Context<'_>, id: LinkId, queued: QueuedMessage) {
        let link = self.links.get_mut(&id).expect("the caller found the link");
        let recovery_s = link.window.transmit_short(
            queued.length,
            get_congestion(link.kind),
            &link.path,
            &mut self.rng,
        );
        let delay_s = self.uplink.send_short(to_seconds(context.now), queued.length) + recovery_s;
        self.send_packet(context, id, queued, delay_s, 0.0);
    }

    fn send_packet(
        &mut self,
        context: &mut Context<'_>,
        id: LinkId,
        queued: QueuedMessage,
        delay_s: f64,
        span_s: f64,
    ) {
        let link = self.links.get_mut(&id).expect("the caller found the link");
        let to = link.remote.expect("an open link has a remote end");
        link.last_arrival =
            link.last_arrival.max(context.now + to_duration(link.path.latency_s + delay_s));
        let (time, QueuedMessage { priority, message, length, .. }) = (link.last_arrival, queued);
        let packet =
            Packet::Message { to, priority, length: length as f32, span_s: span_s as f32, message };
        self.transmit(context, to.host, time, Signal::Packet(packet));
    }
}

impl QueuedMessage {
    fn is_short(&self) -> bool {
        self.priority == Priority::Control && self.length <= MAX_SHORT_LENGTH
    }
}
