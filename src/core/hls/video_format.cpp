#include "core/hls/video_format.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "core/base/progress.h"

// The comments in the readers name the fields as H.264 (7.3.2.1, E.1), H.265 (7.3.2.2, E.2) and
// H.262 (6.2.2) do.

namespace lockstep {
namespace {

constexpr std::array<std::uint8_t, 3> kStartCode{0, 0, 1};

/// Past the end it reads zeros, and says so.
class BitReader {
 public:
  explicit BitReader(Bytes bytes) : bytes_(std::move(bytes)) {}

  [[nodiscard]] bool is_good() const { return at_ <= 8 * bytes_.size(); }
  void skip(size_t count) { at_ += count; }
  bool flag() {
    const size_t at = at_++;
    return is_good() && ((bytes_[at / 8] >> (7 - (at % 8))) & 1U) != 0;
  }
  std::uint32_t bits(unsigned count) {
    std::uint32_t value = 0;
    while (count-- > 0) value = (value << 1U) | (flag() ? 1U : 0U);
    return value;
  }
  /// An Exp-Golomb code.
  std::uint32_t number() {
    unsigned zeros = 0;
    while (zeros < 31 && !flag()) ++zeros;
    return (1U << zeros) - 1 + bits(zeros);
  }
  /// A number of things that follow. If it is over `most`, the rest cannot be read.
  std::uint32_t count(std::uint32_t most) {
    const std::uint32_t value = number();
    if (value > most) skip(8 * bytes_.size());
    return std::min(value, most);
  }
  void skip_numbers(std::uint32_t count) {
    while (count-- > 0 && is_good()) number();
  }

 private:
  Bytes bytes_;
  size_t at_ = 0;
};

/// The first unit whose first byte `is_wanted`, from that byte to the next start code.
template <class IsWanted>
ByteView find_unit(ByteView stream, IsWanted is_wanted) {
  for (Progress progress; progress.has_left(stream.size());) {
    stream = {std::ranges::search(stream, kStartCode).end(), stream.end()};
    if (stream.empty() || is_wanted(stream[0])) break;
  }
  return {stream.begin(), std::ranges::search(stream, kStartCode).begin()};
}

Bytes unescaped(ByteView unit) {
  Bytes bytes;
  for (unsigned zeros = 0; const std::uint8_t byte : unit) {
    if (zeros < 2 || byte != 3) bytes.push_back(byte);
    zeros = byte == 0 ? zeros + 1 : 0;
  }
  return bytes;
}

double limit_of(unsigned level, std::initializer_list<std::pair<unsigned, double>> limits) {
  const auto found = std::ranges::find(limits, level, &std::pair<unsigned, double>::first);
  return found != limits.end() ? found->second : 0;
}

/// The offsets count chroma samples, and in a picture of two fields, lines of a field.
void crop(BitReader& in, VideoFormat& format, std::uint32_t chroma, std::uint32_t fields) {
  format.width -= (chroma == 1 || chroma == 2 ? 2 : 1) * (in.number() + in.number());
  format.height -= (chroma == 1 ? 2 : 1) * fields * (in.number() + in.number());
}

/// Both standards' usability information starts alike.
void read_colours(BitReader& in, VideoFormat& format) {
  if (in.flag() && in.bits(8) == 255) in.skip(32);  // aspect_ratio_info
  if (in.flag()) in.skip(1);                        // overscan_info
  if (in.flag()) {                                  // video_signal_type
    in.skip(4);
    if (in.flag()) format.transfer = in.bits(24) >> 8U;
  }
  if (in.flag()) in.skip_numbers(2);  // chroma_loc_info
}

double read_tick_rate(BitReader& in) {
  const double units_in_tick = in.bits(32);
  const double time_scale = in.bits(32);
  return units_in_tick > 0 ? time_scale / units_in_tick : 0;
}

/// One schedule of the hypothetical reference decoder. The last has the highest rate.
void read_schedule(BitReader& in, VideoFormat& format, int rate_scale, int size_scale) {
  format.promised_bps = std::ldexp(in.number() + 1.0, 6 + rate_scale);
  format.buffer_bits = std::ldexp(in.number() + 1.0, 4 + size_scale);
}

void skip_h264_scaling_lists(BitReader& in, unsigned lists) {
  for (unsigned list = 0; list < lists; ++list) {
    if (!in.flag()) continue;
    std::uint8_t scale = 8;
    for (int left = list < 6 ? 16 : 64; left > 0 && scale != 0; --left) {
      const std::uint32_t code = in.number();
      scale += code % 2 == 1 ? (code + 1) / 2 : -(code / 2);
    }
  }
}

void read_h264_usability(BitReader& in, VideoFormat& format) {
  read_colours(in, format);
  if (in.flag()) {  // timing_info, whose tick is a field
    format.frame_rate = read_tick_rate(in) / 2;
    in.skip(1);
  }
  const bool has_nal_hrd = in.flag();
  if (!has_nal_hrd && !in.flag()) return;  // vcl_hrd_parameters
  const std::uint32_t schedules = in.count(31) + 1;
  const auto rate_scale = static_cast<int>(in.bits(4));
  const auto size_scale = static_cast<int>(in.bits(4));
  for (std::uint32_t index = 0; index < schedules; ++index) {
    read_schedule(in, format, rate_scale, size_scale);
    in.skip(1);
  }
}

/// Table A-1, times the profile's cpbBrNalFactor.
double h264_level_bps(unsigned profile, unsigned level) {
  const double factor = profile < 100 ? 1200 : profile == 100 ? 1500 : profile == 110 ? 3600 : 4800;
  return factor *
         limit_of(level, {{9, 128},    {10, 64},    {11, 192},   {12, 384},   {13, 768},
                          {20, 2e3},   {21, 4e3},   {22, 4e3},   {30, 10e3},  {31, 14e3},
                          {32, 20e3},  {40, 20e3},  {41, 50e3},  {42, 50e3},  {50, 135e3},
                          {51, 240e3}, {52, 240e3}, {60, 240e3}, {61, 480e3}, {62, 800e3}});
}

VideoFormat read_h264(BitReader& in) {
  in.skip(8);
  const std::uint32_t name = in.bits(24);
  const unsigned profile = name >> 16U;
  VideoFormat format{.codec = fmt::format("avc1.{:06x}", name),
                     .level_bps = h264_level_bps(profile, name & 0xffU)};
  in.number();  // seq_parameter_set_id
  std::uint32_t chroma = 1;
  if (profile != 66 && profile != 77 && profile != 88) {
    chroma = in.number();
    in.skip(chroma == 3 ? 1 : 0);
    in.skip_numbers(2);  // bit_depth
    in.skip(1);
    if (in.flag()) skip_h264_scaling_lists(in, chroma == 3 ? 12 : 8);
  }
  in.number();  // log2_max_frame_num
  const std::uint32_t order_type = in.number();
  if (order_type == 0) in.number();
  if (order_type == 1) {
    in.skip(1);
    in.skip_numbers(2);
    in.skip_numbers(in.count(255));
  }
  in.number();  // max_num_ref_frames
  in.skip(1);
  format.width = 16 * (in.number() + 1);
  format.height = 16 * (in.number() + 1);
  const std::uint32_t fields = in.flag() ? 1 : 2;  // frame_mbs_only
  format.height *= fields;
  in.skip(fields);
  if (in.flag()) crop(in, format, chroma, fields);
  return format;
}

void skip_hevc_scaling_lists(BitReader& in) {
  for (unsigned size = 0; size < 4; ++size) {
    for (unsigned matrix = 0; matrix < (size == 3 ? 2U : 6U); ++matrix) {
      in.skip_numbers(in.flag() ? std::array{16, 64, 65, 65}.at(size) : 1);
    }
  }
}

void skip_hevc_reference_sets(BitReader& in) {
  const std::uint32_t sets = in.count(64);
  for (std::uint32_t index = 0, pictures = 0; index < sets; ++index) {
    if (index > 0 && in.flag()) {  // inter_ref_pic_set_prediction
      in.skip(1);
      in.number();
      for (std::uint32_t left = std::exchange(pictures, 0) + 1; left > 0; --left) {
        const bool is_used = in.flag();
        if (is_used || in.flag()) ++pictures;
      }
    } else {
      pictures = in.count(16) + in.count(16);
      for (std::uint32_t left = pictures; left > 0; --left) {
        in.number();
        in.skip(1);
      }
    }
  }
}

void read_hevc_hrd(BitReader& in, VideoFormat& format, unsigned layers) {
  const unsigned kinds = in.bits(1) + in.bits(1);  // nal_hrd_parameters, vcl_hrd_parameters
  if (kinds == 0) return;
  const bool has_sub_pictures = in.flag();
  in.skip(has_sub_pictures ? 19 : 0);
  const auto rate_scale = static_cast<int>(in.bits(4));
  const auto size_scale = static_cast<int>(in.bits(4));
  in.skip(has_sub_pictures ? 19 : 15);
  for (unsigned layer = 0; layer < layers; ++layer) {
    const bool is_always_fixed = in.flag();
    const bool has_fixed_rate = is_always_fixed || in.flag();
    if (has_fixed_rate) in.number();
    const bool is_low_delay = !has_fixed_rate && in.flag();
    for (std::uint32_t left = kinds * (is_low_delay ? 1 : in.count(31) + 1); left > 0; --left) {
      read_schedule(in, format, rate_scale, size_scale);
      in.skip_numbers(has_sub_pictures ? 2 : 0);
      in.skip(1);
    }
  }
}

void read_hevc_usability(BitReader& in, VideoFormat& format, unsigned layers) {
  read_colours(in, format);
  in.skip(3);
  if (in.flag()) in.skip_numbers(4);  // default_display_window
  if (!in.flag()) return;             // vui_timing_info
  format.frame_rate = read_tick_rate(in);
  if (in.flag()) in.number();
  if (in.flag()) read_hevc_hrd(in, format, layers);
}

/// Table A.8, times the profile's CpbNalFactor. Of the range extensions, that of 4:2:2 is taken.
double hevc_level_bps(unsigned profile, bool is_high_tier, unsigned level) {
  const double high = limit_of(level, {{120, 30e3},
                                       {123, 50e3},
                                       {150, 100e3},
                                       {153, 160e3},
                                       {156, 240e3},
                                       {180, 240e3},
                                       {183, 480e3},
                                       {186, 800e3}});
  const double main = limit_of(level, {{30, 128},
                                       {60, 1500},
                                       {63, 3e3},
                                       {90, 6e3},
                                       {93, 10e3},
                                       {120, 12e3},
                                       {123, 20e3},
                                       {150, 25e3},
                                       {153, 40e3},
                                       {156, 60e3},
                                       {180, 60e3},
                                       {183, 120e3},
                                       {186, 240e3}});
  return (profile < 4 ? 1100 : 1833) * (is_high_tier ? std::max(high, main) : main);
}

/// The profile, tier and level, which ISO 14496-15 (E.3) spells out for the codec's name.
VideoFormat read_hevc_profile(BitReader& in, unsigned layers) {
  const std::string_view space = std::array{"", "A", "B", "C"}.at(in.bits(2));
  const bool is_high_tier = in.flag();
  const unsigned profile = in.bits(5);
  std::uint32_t compatible = 0;
  for (unsigned bit = 0; bit < 32; ++bit) compatible |= in.bits(1) << bit;
  Bytes constraints(6);
  for (std::uint8_t& byte : constraints) byte = in.bits(8);
  while (constraints.size() > 1 && constraints.back() == 0) constraints.pop_back();
  const unsigned level = in.bits(8);
  size_t of_layers = layers > 1 ? 2 * (9 - layers) : 0;
  for (unsigned layer = 1; layer < layers; ++layer) {
    of_layers += in.flag() ? 88 : 0;
    of_layers += in.flag() ? 8 : 0;
  }
  in.skip(of_layers);
  return {.codec = fmt::format("hvc1.{}{}.{:X}.{}{}.{:02X}", space, profile, compatible,
                               is_high_tier ? 'H' : 'L', level, fmt::join(constraints, ".")),
          .level_bps = hevc_level_bps(profile, is_high_tier, level)};
}

/// Reads up to the flag of the usability information.
void skip_hevc_coding(BitReader& in, unsigned layers) {
  in.skip_numbers(2);  // bit_depth
  const std::uint32_t order_bits = in.count(12) + 4;
  in.skip_numbers(3 * (in.flag() ? layers : 1));  // sps_sub_layer_ordering_info
  in.skip_numbers(6);                             // the sizes of blocks
  const bool scales = in.flag();
  if (scales && in.flag()) skip_hevc_scaling_lists(in);
  in.skip(2);
  if (in.flag()) {  // pcm_enabled
    in.skip(8);
    in.skip_numbers(2);
    in.skip(1);
  }
  skip_hevc_reference_sets(in);
  if (in.flag()) in.skip(size_t{in.count(32)} * (order_bits + 1));  // long_term_ref_pics
  in.skip(2);
}

/// What follows the size is taken only if all of it could be read.
template <class ReadRest>
std::optional<VideoFormat> with_rest(const VideoFormat& format, BitReader& in, ReadRest read_rest) {
  constexpr std::uint32_t kWidest = 16'384;
  if (!in.is_good() || format.width - 1 >= kWidest || format.height - 1 >= kWidest)
    return std::nullopt;
  VideoFormat whole = format;
  read_rest(whole);
  return in.is_good() ? whole : format;
}

std::optional<VideoFormat> h264_format(ByteView stream) {
  BitReader in(unescaped(find_unit(stream, [](unsigned head) { return (head & 0x9fU) == 7; })));
  return with_rest(read_h264(in), in, [&in](VideoFormat& format) {
    if (in.flag()) read_h264_usability(in, format);
  });
}

std::optional<VideoFormat> hevc_format(ByteView stream) {
  BitReader in(unescaped(find_unit(stream, [](unsigned head) { return head == 33U << 1U; })));
  in.skip(20);
  const unsigned layers = in.bits(3) + 1;
  in.skip(1);
  VideoFormat format = read_hevc_profile(in, layers);
  in.number();  // sps_seq_parameter_set_id
  const std::uint32_t chroma = in.number();
  in.skip(chroma == 3 ? 1 : 0);
  format.width = in.number();
  format.height = in.number();
  if (in.flag()) crop(in, format, chroma, 1);
  return with_rest(format, in, [&](VideoFormat& whole) {
    skip_hevc_coding(in, layers);
    if (in.flag()) read_hevc_usability(in, whole, layers);
  });
}

std::optional<VideoFormat> mpeg2_format(ByteView stream) {
  constexpr std::uint32_t kUnstatedRate = 0x3ffff;
  const ByteView header = find_unit(stream, [](unsigned head) { return head == 0xb3; });
  BitReader in(Bytes(header.begin(), header.end()));
  in.skip(8);
  const VideoFormat format{.codec = "mp4v.61", .width = in.bits(12), .height = in.bits(12)};
  return with_rest(format, in, [&in](VideoFormat& whole) {
    in.skip(4);
    whole.frame_rate = limit_of(in.bits(4), {{1, 24e3 / 1001},
                                             {2, 24},
                                             {3, 25},
                                             {4, 30e3 / 1001},
                                             {5, 30},
                                             {6, 50},
                                             {7, 60e3 / 1001},
                                             {8, 60}});
    const std::uint32_t rate = in.bits(18);
    in.skip(1);
    whole.promised_bps = rate == kUnstatedRate ? 0 : 400.0 * rate;
    whole.buffer_bits = 16'384.0 * in.bits(10);
    // The main level ends at standard definition.
    whole.level_bps = whole.width <= 720 ? 15e6 : 80e6;
  });
}

}  // namespace

std::optional<VideoFormat> VideoFormat::read(ts::VideoCodec codec, ByteView stream) {
  if (codec == ts::VideoCodec::kH264) return h264_format(stream);
  if (codec == ts::VideoCodec::kHevc) return hevc_format(stream);
  if (codec == ts::VideoCodec::kMpeg2) return mpeg2_format(stream);
  return std::nullopt;
}

}  // namespace lockstep
