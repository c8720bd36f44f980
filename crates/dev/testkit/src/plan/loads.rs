//! Viewers' seeks and devices' uploads.

use std::time::Duration;

use blindcast_format::SegmentIndex;
use rand::{RngExt, rngs::StdRng};
use rand_distr::{Distribution, Exp, Zipf};

use super::{Action, DevicePlan, Plan, ViewerPlan, sample_link};
use crate::{
    TitleContent,
    network::Internet,
    random::create_rng,
    scenario::{Load, PremiereLoad, Scenario, SeekLoad, UploadLoad, convert_mbit_s_to_bytes_per_s},
};

/// Seconds from the operator's announcement to the premiere.
const ANNOUNCEMENT_LEAD_S: f64 = 60.0;

/// Seconds before its seek by which a viewer with `open_before_s` has connected.
const MIN_OPEN_DURATION_S: f64 = 2.0;

struct LoadPlanner<'a> {
    scenario: &'a Scenario,
    plan: &'a mut Plan,
    load: usize,
    rng: StdRng,
}

pub(super) fn plan_loads(scenario: &Scenario, plan: &mut Plan) {
    for (index, load) in scenario.loads.iter().enumerate() {
        let rng = create_rng(scenario.seed, "load", &[index as u64]);
        let mut planner = LoadPlanner { scenario, plan, load: index, rng };
        match load {
            Load::Seek(load) => planner.plan_seeks(load),
            Load::Premiere(load) => planner.plan_premiere(load),
            Load::Upload(load) => planner.plan_uploads(load),
        }
    }
}

impl LoadPlanner<'_> {
    /// Poisson arrivals go to the viewers in turn, so a seek rarely interrupts playback.
    fn plan_seeks(&mut self, load: &SeekLoad) {
        let interval = Exp::new(load.seeks_per_s).expect("seeks_per_s is validated");
        let popularity = Zipf::new(self.scenario.catalog.title_count as f64, load.zipf_exponent)
            .expect("title_count and zipf_exponent are validated");
        let segment_count = self.plan.catalog[0].get_segment_count();
        let end_s = (load.start_s + load.duration_s).min(self.scenario.duration_s);
        let mut seeks_by_viewer = vec![Vec::new(); load.viewer_count];
        let mut time_s = load.start_s;
        for viewer in (0..load.viewer_count).cycle() {
            time_s += if load.periodic {
                load.seeks_per_s.recip()
            } else {
                interval.sample(&mut self.rng)
            };
            if time_s >= end_s {
                break;
            }
            let segment = SegmentIndex(self.rng.random_range(0..segment_count));
            seeks_by_viewer[viewer].push((Duration::from_secs_f64(time_s), segment));
        }
        for seeks in seeks_by_viewer.into_iter().filter(|seeks| !seeks.is_empty()) {
            let title = popularity.sample(&mut self.rng) as usize - 1;
            for seeks in seeks.chunks(if load.cold_start { 1 } else { seeks.len() }) {
                let viewer = self.add_viewer(title, load.play_s, load.buffer_s, seeks.to_vec());
                viewer.open_duration = load.cold_start.then_some(Duration::ZERO);
            }
        }
    }

    fn plan_premiere(&mut self, load: &PremiereLoad) {
        let segment_count = self.plan.catalog[load.title_index].get_segment_count();
        let segment = (f64::from(segment_count) * load.position_ratio) as u32;
        let segment = SegmentIndex(segment.min(segment_count - 1));
        if load.announced {
            let action = Action::Announce { title: load.title_index };
            self.plan.add_action(load.start_s - ANNOUNCEMENT_LEAD_S, action);
        }
        let mut open_rng = create_rng(self.scenario.seed, "open times", &[self.load as u64]);
        for _ in 0..load.viewer_count {
            let time_s = load.start_s + load.window_s * self.rng.random::<f64>();
            let is_sharing = self.rng.random::<f64>() < load.sharing_ratio;
            let seeks = vec![(Duration::from_secs_f64(time_s), segment)];
            let open_s = load.open_before_s.map(|max_s| {
                MIN_OPEN_DURATION_S + (max_s - MIN_OPEN_DURATION_S) * open_rng.random::<f64>()
            });
            let viewer = self.add_viewer(load.title_index, load.play_s, load.buffer_s, seeks);
            viewer.is_sharing = is_sharing;
            viewer.open_duration =
                load.cold_start.then_some(0.0).or(open_s).map(Duration::from_secs_f64);
        }
    }

    fn add_viewer(
        &mut self,
        title: usize,
        play_s: f64,
        buffer_s: Option<f64>,
        seeks: Vec<(Duration, SegmentIndex)>,
    ) -> &mut ViewerPlan {
        let link = sample_link(self.scenario, &mut self.rng);
        let downlink_mbit_s = self.scenario.links[link].downlink_mbit_s;
        let internet = Internet::new(self.scenario);
        let router_sites =
            (0..self.scenario.routers.count).map(|router| internet.get_router_region(router));
        self.plan.viewers.push_mut(ViewerPlan {
            viewer: self.plan.viewers.len(),
            load: self.load,
            link,
            is_sharing: false,
            router_sites: router_sites.collect(),
            seed: self.rng.random(),
            title,
            play_duration: Duration::from_secs_f64(play_s),
            fitting_rendition: self.plan.catalog[title].find_fitting_rendition(downlink_mbit_s),
            buffer_duration: buffer_s.map(Duration::from_secs_f64),
            open_duration: None,
            wrong_proof_ratio: self.scenario.routers.wrong_proof_ratio,
            seeks,
        })
    }

    fn plan_uploads(&mut self, load: &UploadLoad) {
        for _ in 0..load.title_count {
            let last_title = self.plan.devices.last().map(|device| device.content.title);
            let title = last_title.map_or(self.plan.catalog.len(), |title| title + 1);
            let original = TitleContent::new(self.scenario, title, load.title_duration_s);
            let source_length = original.compute_source_length() as f64;
            for copy in 0..load.device_count as u32 {
                let device = self.plan.devices.len();
                let link = sample_link(self.scenario, &mut self.rng);
                let content = original.derive_copy(copy, load.changed_segment_ratio);
                let seed = self.rng.random();
                self.plan.devices.push(DevicePlan { link, seed, content });
                let start_s = load.start_s + f64::from(copy) * load.stagger_s;
                self.plan.add_action(start_s, Action::StartUpload { device });
                let (draw, progress): (f64, f64) = self.rng.random();
                if draw < load.abort_ratio {
                    let rate =
                        convert_mbit_s_to_bytes_per_s(self.scenario.links[link].uplink_mbit_s);
                    let time_s = start_s + progress * source_length / rate;
                    self.plan.add_action(time_s, Action::AbortUpload { device });
                }
            }
        }
    }
}
