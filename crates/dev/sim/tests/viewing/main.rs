//! Reads in virtual time.

mod aborted_reads;
mod bulk;
mod bursts;
mod capabilities;
mod download_limit;
mod edges;
mod failover;
mod first_seek;
mod fixture;
mod late_seeks;
mod locating;
mod nat;
mod packet_loss;
mod peer;
mod premiere;
mod rebalancing;
mod regions;
mod relayed_start;
mod renditions;
mod scene_cache;
mod skipped_frames;
mod slow_downlink;
mod split_push;
mod tampering;
mod uplink_estimate;
mod versions;
