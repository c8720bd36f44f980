//! The geometry and color of decoded frames, and the filters that normalize them.

use blindcast_packaging::{
    formats::{HDR_TRANSFERS, OTHER_TRANSFERS, STANDARD_COLORS, get_default_matrix},
    ladder::{fit_size, round_to_even},
    matroska::Crop,
};
use serde::{Deserialize, Serialize};

/// Matrices that neither `scale` nor `zscale` converts.
const UNSUPPORTED_MATRICES: [&str; 2] = ["smpte2085", "ipt-c2"];

/// Relative error of a pixel ratio that is derived from a display size in whole pixels.
const PIXEL_RATIO_TOLERANCE: f64 = 0.01;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Color {
    pub(crate) range: String,
    pub(crate) matrix: String,
    pub(crate) primaries: String,
    pub(crate) transfer: String,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct PictureFormat {
    pub(crate) size: [u32; 2],
    pub(crate) sample_aspect_ratio: [u32; 2],
    pub(crate) pixel_format: String,
    /// As declared. Any property may be unknown.
    pub(crate) color: Color,
    /// The pixels that the container hides at the left and right, and at the top and bottom.
    pub(crate) margins: [[u32; 2]; 2],
}

/// A display matrix: an optional vertical flip, then a clockwise rotation.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Orientation {
    pub(crate) is_mirrored: bool,
    /// From 0 to 359.
    pub(crate) degrees: i32,
}

impl Orientation {
    /// `matrix` is ffprobe's text of three rows, each a label and three numbers.
    pub(crate) fn parse_matrix(matrix: &str) -> Self {
        let numbers = matrix.split_whitespace().filter_map(|word| word.parse().ok());
        match numbers.collect::<Vec<f64>>()[..] {
            [a, b, _, c, d, ..] => Self {
                is_mirrored: a * d < b * c,
                degrees: (b.atan2(a).to_degrees().round() as i32).rem_euclid(360),
            },
            _ => Self::default(),
        }
    }
}

fn is_known(value: &str) -> bool {
    !matches!(value, "" | "unknown" | "unspecified" | "reserved")
}

impl Color {
    /// Takes the container's value for each property that the frames of `codec_name` do not have.
    pub(crate) fn merge_container_color(&mut self, container: &Self, codec_name: &str) {
        // These decoders report fixed values, which their bitstreams do not declare.
        for (value, declared, is_fixed) in [
            (&mut self.range, &container.range, codec_name == "vp8"),
            (&mut self.matrix, &container.matrix, matches!(codec_name, "vp8" | "mjpeg")),
            (&mut self.primaries, &container.primaries, false),
            (&mut self.transfer, &container.transfer, false),
        ] {
            if is_known(declared) && (is_fixed || !is_known(value)) {
                value.clone_from(declared);
            }
        }
    }

    fn create_limited(matrix: &str, primaries: &str, transfer: &str) -> Self {
        let [range, matrix, primaries, transfer] =
            ["tv", matrix, primaries, transfer].map(Into::into);
        Self { range, matrix, primaries, transfer }
    }

    /// Returns what Chromium assumes for untagged video of any size.
    pub(crate) fn create_bt709() -> Self {
        Self::create_limited("bt709", "bt709", "bt709")
    }

    pub(crate) fn is_hdr(&self) -> bool {
        HDR_TRANSFERS.contains(&&*self.transfer)
    }

    /// Returns whether a conversion has to pass through linear light.
    fn needs_linear_conversion(&self) -> bool {
        self.is_hdr()
            || OTHER_TRANSFERS.contains(&&*self.transfer)
            || !STANDARD_COLORS.contains(&&*self.primaries)
            || !(self.matrix == "gbr" || STANDARD_COLORS.contains(&&*self.matrix))
    }

    /// Returns BT.2020 with this color's HDR transfer, which is HDR10 or HLG.
    pub(crate) fn normalize_hdr(&self) -> Self {
        Self::create_limited("bt2020nc", "bt2020", &self.transfer)
    }

    /// Returns the nearest SDR color space that browsers display correctly.
    pub(crate) fn normalize(&self) -> Self {
        if self.needs_linear_conversion() {
            return Self::create_bt709();
        }
        let matrix = if self.matrix == "gbr" { "bt709" } else { &self.matrix };
        Self::create_limited(matrix, &self.primaries, &self.transfer)
    }

    /// Returns the output options that declare this color space.
    pub(crate) fn to_options(&self) -> String {
        let Self { range, matrix, primaries, transfer } = self;
        format!(
            "-color_range {range} -colorspace {matrix} -color_primaries {primaries} \
             -color_trc {transfer}"
        )
    }

    /// Returns the filter that declares this color space for progressive frames.
    fn to_filter(&self) -> String {
        let Self { range, matrix, primaries, transfer } = self;
        format!(
            "setparams=field_mode=prog:range={range}:colorspace={matrix}:\
             color_primaries={primaries}:color_trc={transfer}"
        )
    }

    /// Returns the options of `scale` that convert from `self` to `output`.
    fn create_scale_options(&self, output: &Self) -> String {
        let describe = |side, color: &Self| match &*color.matrix {
            matrix if STANDARD_COLORS.contains(&matrix) => {
                let matrix = if matrix == "bt709" { matrix } else { "bt601" };
                format!("{side}_range={}:{side}_color_matrix={matrix}", color.range)
            }
            _ => format!("{side}_range={}", color.range),
        };
        let flags = "bicubic+accurate_rnd+full_chroma_int";
        format!("flags={flags}:{}:{}", describe("in", self), describe("out", output))
    }
}

impl Orientation {
    fn get_quarter_turn_count(self) -> i32 {
        (self.degrees + 45) / 90
    }

    fn list_filters(self) -> Vec<String> {
        let quarter_turn_count = self.get_quarter_turn_count();
        let turn = [None, Some("transpose=clock"), Some("hflip,vflip"), Some("transpose=cclock")];
        let exact = [self.is_mirrored.then_some("vflip"), turn[quarter_turn_count as usize % 4]];
        let remainder = self.degrees - 90 * quarter_turn_count;
        let rotation = (remainder != 0).then(|| format!("rotate={remainder}*PI/180"));
        exact.into_iter().flatten().map(Into::into).chain(rotation).collect()
    }
}

impl PictureFormat {
    /// Hides the margins of `crop`, unless they leave no picture. `bitstream_ratio` is the pixel
    /// ratio that the codec's headers declare. Returns a note if the proportions are ambiguous.
    pub(crate) fn apply_crop(
        &mut self,
        crop: &Crop,
        bitstream_ratio: Option<f64>,
    ) -> Option<String> {
        let cropped = Self { margins: crop.margins, ..self.clone() };
        let [width, height] = cropped.get_visible_size();
        if width.min(height) < 2 {
            return None;
        }
        *self = cropped;
        let display_size @ [display_width, display_height] = crop.display_size?;
        let (ratio, is_ambiguous) = self.infer_pixel_ratio(display_size, bitstream_ratio);
        self.sample_aspect_ratio = ratio;
        is_ambiguous.then(|| {
            format!(
                "video: the ambiguous display size {display_width}x{display_height} is applied to \
                 the cropped picture; if that distorts it, set the container's display size to \
                 that of the cropped picture"
            )
        })
    }

    /// Matroska's `display_size` is that of the visible part, but mkvmerge keeps that of the
    /// uncropped picture, unless it is given another. Also returns whether the two
    /// interpretations differ and nothing in the file selects one.
    fn infer_pixel_ratio(
        &self,
        display_size: [u32; 2],
        bitstream_ratio: Option<f64>,
    ) -> ([u32; 2], bool) {
        let ([display_width, display_height], visible) = (display_size, self.get_visible_size());
        let [uncropped_ratio, cropped_ratio] = [self.size, visible].map(|[width, height]| {
            [display_width.saturating_mul(height), display_height.saturating_mul(width)]
        });
        let to_float =
            |[numerator, denominator]: [u32; 2]| f64::from(numerator) / f64::from(denominator);
        let compute_error = |ratio, expected: f64| (to_float(ratio) / expected - 1.0).abs();
        let [uncropped_error, cropped_error] = [uncropped_ratio, cropped_ratio].map(|ratio| {
            bitstream_ratio.map_or(f64::INFINITY, |expected| compute_error(ratio, expected))
        });
        if uncropped_error.min(cropped_error) <= PIXEL_RATIO_TOLERANCE {
            return (
                if uncropped_error < cropped_error { uncropped_ratio } else { cropped_ratio },
                false,
            );
        }
        // mkvmerge stretches one side of the uncropped picture, and keeps the other.
        let has_side_of = |size: [u32; 2]| {
            (0..2).any(|axis| display_size[axis] == size[axis] && visible[axis] != self.size[axis])
        };
        if has_side_of(self.size) {
            return (uncropped_ratio, false);
        }
        let difference = compute_error(uncropped_ratio, to_float(cropped_ratio));
        (cropped_ratio, difference > PIXEL_RATIO_TOLERANCE && !has_side_of(visible))
    }

    pub(crate) fn is_cropped(&self) -> bool {
        self.get_visible_size() != self.size
    }

    fn get_visible_size(&self) -> [u32; 2] {
        [0, 1].map(|axis| self.margins[axis].into_iter().fold(self.size[axis], u32::saturating_sub))
    }

    /// Completes the declared color with the values that players assume.
    pub(crate) fn resolve_color(&self) -> Color {
        let Color { range, matrix, primaries, transfer } = &self.color;
        let has_format = |name: &&str| self.pixel_format.contains(name);
        let is_rgb = ["rgb", "bgr", "gbr", "pal8", "xyz", "bayer"].iter().any(has_format);
        let is_wide = self.color.is_hdr() || primaries == "bt2020" || matrix.starts_with("bt2020");
        let matrix = match matrix {
            _ if is_rgb => "gbr",
            matrix if is_known(matrix) && matrix != "gbr" => matrix,
            _ if is_wide => "bt2020nc",
            _ => get_default_matrix(self.size),
        };
        let primaries = match primaries {
            // `scale` itself converts XYZ to BT.709 primaries.
            primaries if is_known(primaries) && !has_format(&"xyz") => primaries,
            _ if is_wide => "bt2020",
            _ => "bt709",
        };
        let is_distinct = self.color.is_hdr()
            || OTHER_TRANSFERS.contains(&&**transfer)
            || transfer == "iec61966-2-1";
        let mut color =
            Color::create_limited(matrix, primaries, if is_distinct { transfer } else { "bt709" });
        if is_rgb || range == "pc" || (range != "tv" && ["yuvj", "gray"].iter().any(has_format)) {
            color.range = "pc".into();
        }
        color
    }

    pub(crate) fn is_convertible(&self) -> bool {
        !UNSUPPORTED_MATRICES.contains(&&*self.color.matrix)
    }

    /// Returns the upright size in square pixels, without an odd last row or column.
    pub(crate) fn get_display_size(&self, orientation: Orientation) -> [u32; 2] {
        let [width, height] = self.get_visible_size().map(|side| side / 2 * 2);
        let [numerator, denominator] = self.sample_aspect_ratio.map(f64::from);
        let width = round_to_even(f64::from(width) * numerator / denominator);
        if orientation.get_quarter_turn_count() % 2 == 1 {
            [height, width]
        } else {
            [width, height]
        }
    }

    /// Returns filters that pass frames of this format, whatever format the graph was set up for.
    pub(crate) fn create_input_filters(&self) -> String {
        let ([width, height], color) = (self.size, self.resolve_color());
        let options = color.create_scale_options(&color);
        format!("scale={width}:{height}:{options},format={}", self.pixel_format)
    }

    /// Returns filters that make frames of this format upright, convert them to `output_color` and
    /// center them, with their aspect ratio, in a picture of `output_size`. Without `peak_nits`, each
    /// frame is tone-mapped by its own metadata, which a container gives only the first one.
    pub(crate) fn create_conversion_filters(
        &self,
        orientation: Orientation,
        output_size: [u32; 2],
        output_color: &Color,
        peak_nits: Option<f64>,
    ) -> String {
        let mut size = fit_size(self.get_display_size(orientation), output_size);
        // Rounding of the output's sides must not leave a thin border.
        if (0..2).all(|axis| output_size[axis] - size[axis] <= output_size[axis] / 100 + 2) {
            size = output_size;
        }
        let ([width, height], [output_width, output_height]) = (size, output_size);
        let mut filters = vec!["crop=trunc(iw/2)*2:trunc(ih/2)*2:0:0".to_owned()];
        if self.is_cropped() {
            // ffmpeg 7.1 has cropped the frame already, and this filter then changes nothing.
            let ([width, height], [[left, _], [top, _]]) = (self.get_visible_size(), self.margins);
            filters.insert(0, format!("crop={width}:{height}:{left}:{top}"));
        }
        filters.extend(orientation.list_filters());
        let mut color = self.resolve_color();
        let padding = format!(
            "pad={output_width}:{output_height}:-1:-1,sidedata=delete,{}",
            output_color.to_filter()
        );
        if output_color.is_hdr() {
            // 203 nits are the white of SDR within HDR (ITU-R BT.2408).
            filters.push(format!(
                "{},zscale=w={width}:h={height}:f=bicubic:p=bt2020:m=bt2020nc:r=tv:t={}:npl=203,\
                 format=yuv420p10le,{padding}",
                color.to_filter(),
                output_color.transfer,
            ));
            return filters.join(",");
        }
        if color.needs_linear_conversion() {
            let peak = peak_nits.map_or(String::new(), |nits| format!(":peak={}", nits / 100.0));
            let tone_mapping =
                if color.is_hdr() { &format!("tonemap=hable:desat=0{peak},") } else { "" };
            filters.push(format!(
                "{},zscale=w={width}:h={height}:t=linear:npl=100:m=gbr,format=gbrpf32le,zscale=p=bt709,\
                 {tone_mapping}zscale=t=bt709:m=bt709:r=tv,format=yuv420p",
                color.to_filter()
            ));
            color = Color::create_bt709();
        }
        filters.push(format!(
            "scale={width}:{height}:{},format=yuv420p,{padding}",
            color.create_scale_options(output_color),
        ));
        filters.join(",")
    }
}
