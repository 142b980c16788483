#include "lab/world/encoder.h"

#include <bitstream/mpeg/pes.h>
#include <bitstream/mpeg/psi.h>
#include <bitstream/mpeg/ts.h>

#include <algorithm>
#include <cstring>
#include <numbers>

#include "core/base/frame.h"

namespace lockstep::lab {
namespace {

constexpr std::uint64_t kDecodeLead = 90'000 / 4;
constexpr std::uint8_t kPcrAdaptationBytes = 7;
constexpr size_t kTablePackets = 2;
/// The sound of so many pictures makes one PES, which is longer than a datagram.
constexpr std::uint64_t kPicturesOfSound = 4;
constexpr size_t kSoundPackets = 9;
/// A PES packet of sound states its length in 16 bits.
constexpr size_t kMostSoundPackets = 350;
constexpr size_t kMostNullsInARow = 20;
constexpr double kOtherProgramsFps = 25;
constexpr int kSlateSeconds = 4;
constexpr std::uint16_t kSlateStreamId = 0x7f00;

// An access unit delimiter, then the start of a slice; a keyframe has parameter sets between.
constexpr std::array<std::uint8_t, 11> kPlainUnits{0, 0, 0, 1, 0x09, 0xf0, 0, 0, 1, 0x41, 0x9a};
constexpr std::array<std::uint8_t, 25> kKeyUnits{
    0, 0, 0, 1,    0x09, 0xf0, 0,    0, 1, 0x67, 0x64, 0xff, 0x2a,
    0, 0, 1, 0x68, 0xee, 0x3c, 0x80, 0, 0, 1,    0x65, 0x88};

double draw_normal(Random& random) {
  const double radius = std::sqrt(random.exponential(2));
  return radius * std::cos(2 * std::numbers::pi * random.uniform());
}

/// What the first packet of a picture, or of a frame of sound, says.
struct PictureHead {
  bool keyframe = false;
  std::uint64_t stamp = 0;
  bool has_pts = true;
  bool has_pcr = true;
};

/// Returns its PES packet.
std::uint8_t* begin_picture(std::uint8_t* packet, const PictureHead& head) {
  ts_set_unitstart(packet);
  ts_set_adaptation(packet, head.has_pcr ? kPcrAdaptationBytes : 1);
  if (head.keyframe) tsaf_set_randomaccess(packet);
  if (head.has_pcr) {
    tsaf_set_pcr(packet, head.stamp % kStampModulus);
    tsaf_set_pcrext(packet, 0);
  }

  const bool is_sound = ts_get_pid(packet) == kSoundPid;
  std::uint8_t* pes = ts_payload(packet);
  pes_init(pes);
  pes_set_streamid(pes, is_sound ? PES_STREAM_ID_AUDIO_MPEG : PES_STREAM_ID_VIDEO_MPEG);
  pes_set_length(pes, 0);
  pes_set_headerlength(pes, 0);
  if (head.has_pts) pes_set_pts(pes, (head.stamp + kDecodeLead) % kStampModulus);
  if (!is_sound)
    std::ranges::copy(head.keyframe ? ByteView(kKeyUnits) : kPlainUnits, pes_payload(pes));
  return pes;
}

/// As in real streams, a picture ends in a padded packet.
void pad(std::uint8_t* packet, Random& content) {
  ts_set_adaptation(packet, 2 + content.below(160));
}

/// Makes the PES packet that opens `frame` state how much of that it fills.
void state_length(MutableBytes frame) {
  size_t bytes = 0;
  for (size_t at = 0; at < frame.size(); at += TS_SIZE) {
    std::uint8_t* packet = &frame[at];
    if (ts_get_pid(packet) == kSoundPid) bytes += packet + TS_SIZE - ts_payload(packet);
  }
  pes_set_length(ts_payload(frame.data()), bytes - PES_HEADER_SIZE);
}

/// Spreads the packets of `others` evenly among those of `frame`, whose first stays first.
Bytes interleave(ByteView frame, ByteView others) {
  Bytes mixed;
  size_t taken = 0;
  for (size_t at = 0; at < frame.size(); at += TS_SIZE) {
    const size_t until = others.size() / TS_SIZE * (at + TS_SIZE) / frame.size() * TS_SIZE;
    std::ranges::copy(frame.subspan(at, TS_SIZE), std::back_inserter(mixed));
    std::ranges::copy(others.subspan(taken, until - taken), std::back_inserter(mixed));
    taken = until;
  }
  return mixed;
}

}  // namespace

Encoder::Encoder(FeedSpec feed, Random random, std::uint16_t stream_id)
    : feed_(std::move(feed)), random_(random), stream_id_(stream_id) {}

Encoder::Encoder(const World& world, std::uint32_t index)
    : Encoder(world.scenario().feed, world.random("encoder", index, world.feed()),
              (index << 15U) + (world.feed() << 9U)) {
  for (const Fault& fault : world.faults()) {
    if (fault.kind == FaultKind::kStopEncoder && world.nodes()[fault.target].encoder == index) {
      stops_.insert(stops_.begin(), fault);
    }
  }
  // A second encoder shares neither the first one's frame times nor its keyframes.
  const double keyframe_interval = feed_.keyframe_every / feed_.fps;
  start(kFeedStart + from_seconds(index * keyframe_interval * random_.uniform()));
}

std::vector<Bytes> Encoder::slate(const World& world) {
  Encoder encoder({.mbps = 0.3, .fps = kSlateFps, .keyframe_every = kSlateFps},
                  world.random("slate"), kSlateStreamId);
  encoder.start(kFeedStart);
  std::vector<Bytes> frames{encoder.frame_};
  for (int made = 0; made < kSlateSeconds * kSlateFps; ++made) {
    encoder.make_frame();
    frames.push_back(encoder.frame_);
  }
  return frames;
}

void Encoder::start(TrueTime now) {
  ++runs_;
  started_ = next_time_ = now;
  frames_made_ = 0;
  lateness_ = {};
  // One run in four meets the wrap of the time stamps in its first half minute.
  first_stamp_ = kStampModulus - random_.below(random_.chance(0.25) ? 2'700'000 : kStampModulus);
  clip_seed_ = mix(first_stamp_);
  if (feed_.first_stamp) first_stamp_ = std::llround(to_seconds(*feed_.first_stamp) * 90'000);
  counters_.clear();
  ++stream_id_;
  frame_.clear();
  taken_ = 0;
  add_tables();
  counters_at_first_picture_ = counters_;
}

TrueTime Encoder::time_of(std::uint64_t frame) const {
  const double fps = feed_.fps * (1 + (feed_.clock_ppm / 1e6));
  if (feed_.fields) frame -= frame % 2;
  return started_ + from_seconds(static_cast<double>(frame) / fps);
}

ByteView Encoder::take() {
  const size_t size = next_datagram_size(frame_.size() - taken_);
  std::memcpy(datagram_.data(), &frame_[taken_], size);
  taken_ += size;
  if (taken_ < frame_.size()) {
    next_time_ += datagram_gap_;
  } else {
    keep_time();
    if (stops_.empty() || next_time_ < stops_.back().begin) {
      make_frame();
    } else {
      TrueTime restart = next_time_;
      for (; !stops_.empty() && stops_.back().begin <= restart; stops_.pop_back()) {
        restart = std::max(restart, stops_.back().end);
      }
      start(restart);
    }
  }
  return {datagram_.data(), size};
}

bool Encoder::is_in(HiccupSpec::Kind kind, TrueTime time) const {
  return std::ranges::any_of(feed_.hiccups, [&](const HiccupSpec& hiccup) {
    return hiccup.kind == kind && time >= hiccup.begin && time < hiccup.end;
  });
}

void Encoder::keep_time() {
  using enum HiccupSpec::Kind;
  while (is_in(kPause, time_of(frames_made_))) ++frames_made_;
  const TrueTime due = time_of(frames_made_);
  next_time_ = std::max(next_time_, due);
  if (is_in(kStutter, next_time_)) next_time_ += from_ms(2 * std::pow(300, random_.uniform()));
  if (is_in(kFalter, due) && random_.chance(0.3))
    next_time_ = std::max(next_time_, due + from_ms(random_.between(0, 250)));
  lateness_ = next_time_ - due;
}

std::uint64_t Encoder::frames_rewound() const {
  std::uint64_t frames = 0;
  for (const auto& [kind, begin, end] : feed_.hiccups) {
    if (kind != HiccupSpec::Kind::kRewind || begin > time_of(frames_made_)) continue;
    const Duration back = std::clamp<Duration>(begin - started_, 0s, end - begin);
    frames += static_cast<std::uint64_t>(to_seconds(back) * feed_.fps);
  }
  return std::min(frames, frames_made_);
}

std::uint64_t Encoder::place_in_clip(std::uint64_t frame) const {
  return feed_.loop ? frame % (std::uint64_t{feed_.loop->groups} * feed_.keyframe_every) : frame;
}

std::uint64_t Encoder::stamp_of(std::uint64_t frame) const {
  if (feed_.loop && !feed_.loop->stamps_run_on) frame = place_in_clip(frame);
  if (feed_.fields) frame -= frame % 2;
  return first_stamp_ + std::llround(static_cast<double>(frame) * 90'000 / feed_.fps);
}

size_t Encoder::draw_packet_count(bool keyframe, Random& content) const {
  const double every = feed_.keyframe_every;
  const std::optional<SlateSpec>& slate = feed_.slate;
  const bool is_still = slate && next_time_ >= slate->begin && next_time_ < slate->end &&
                        !(keyframe && slate->full_keyframes);
  const double mean_bytes =
      (is_still ? slate->mbps : feed_.mbps) * 1e6 / 8 / feed_.fps / feed_.programs;
  const double plain_bytes = mean_bytes * every / (every - 1 + feed_.keyframe_weight);
  const double sigma = feed_.size_spread;
  const double factor = std::exp((sigma * draw_normal(content)) - (sigma * sigma / 2));
  const double bytes = plain_bytes * (keyframe ? feed_.keyframe_weight : 1) * factor;
  return std::min<size_t>(std::lround(bytes / TS_SIZE),
                          feed_.sound_alone ? kMostSoundPackets : kMaxFrameBytes / TS_SIZE);
}

void Encoder::make_frame() {
  // Tables go just before a PES start, which is the end of the frame before it.
  const auto tables_every = std::max<std::uint64_t>(1, std::lround(feed_.fps / 10));
  const std::uint64_t next_place = (frames_made_ + 1) % feed_.keyframe_every;
  const bool tables = next_place % tables_every == 0;
  const std::uint64_t shown = frames_made_ - frames_rewound();
  if (feed_.loop && !feed_.loop->stamps_run_on && place_in_clip(frames_made_) == 0)
    counters_ = counters_at_first_picture_;

  frame_.clear();
  taken_ = 0;
  add_picture(shown, tables && !feed_.still ? kTablePackets : 0);
  if (feed_.sound_alone) state_length(frame_);
  if (feed_.tone && place_in_clip(shown) % kPicturesOfSound == 0) add_tone(stamp_of(shown));
  if (feed_.programs > 1) mix_in_other_programs();
  if (tables) add_tables();
  if (feed_.scrambled) scramble(frame_);

  ++frames_made_;
  const Duration time_left = std::max<Duration>(time_of(frames_made_) - next_time_, 0ms);
  datagram_gap_ = feed_.paced ? time_left / datagrams_in(frame_.size()) : Duration{};
}

void Encoder::add_picture(std::uint64_t frame, size_t other_packets) {
  const bool keyframe = frame % feed_.keyframe_every == 0;
  Random still(keyframe ? 1 : 2);
  Random recorded(clip_seed_ + place_in_clip(frame));
  Random& dice = feed_.loop || feed_.programs > 1 ? recorded : random_;
  Random& content = feed_.still ? still : dice;
  const size_t packets = draw_packet_count(keyframe, content);

  std::uint8_t* packet = add_packet(frame_, main_pid_of(feed_), counters_);
  fill_payload(packet, content);
  begin_picture(packet, {.keyframe = keyframe || feed_.sound_alone,
                         .stamp = stamp_of(frame),
                         .has_pts = frame % feed_.keyframe_every % feed_.stamps_every == 0,
                         .has_pcr = !feed_.fields || frame % 2 == 0});
  add_picture_rest(packets - std::min(packets, 1 + other_packets), content, dice);
}

void Encoder::add_picture_rest(size_t packets, Random& content, Random& dice) {
  for (; packets > 0; --packets) {
    std::uint8_t* packet = add_packet(frame_, main_pid_of(feed_), counters_);
    fill_payload(packet, content);
    if (packets == 1) pad(packet, content);
    if (!feed_.nulls || !dice.chance(0.03)) continue;
    for (auto nulls = 1 + dice.below(kMostNullsInARow); nulls > 0; --nulls)
      add_packet(frame_, kPaddingPid, counters_);
  }
}

void Encoder::add_tone(std::uint64_t stamp) {
  Random tone(3);
  for (size_t made = 0; made < kSoundPackets; ++made) {
    std::uint8_t* packet = add_packet(frame_, kSoundPid, counters_);
    fill_payload(packet, tone);
    if (made > 0) continue;
    ts_set_unitstart(packet);
    std::uint8_t* pes = ts_payload(packet);
    pes_init(pes);
    pes_set_streamid(pes, PES_STREAM_ID_AUDIO_MPEG);
    pes_set_length(pes, (kSoundPackets * (TS_SIZE - TS_HEADER_SIZE)) - PES_HEADER_SIZE);
    pes_set_headerlength(pes, 0);
    pes_set_pts(pes, (stamp + kDecodeLead) % kStampModulus);
  }
}

/// Their pictures come at another rate, so each spans frames of the first program as it happens to.
void Encoder::mix_in_other_programs() {
  const std::uint64_t place = place_in_clip(frames_made_);
  const double rate = std::min(kOtherProgramsFps / feed_.fps, 1.0);
  const auto picture_in = [rate](std::uint64_t frame) {
    return static_cast<std::uint64_t>(static_cast<double>(frame) * rate);
  };
  const bool begins = place == 0 || picture_in(place) != picture_in(place - 1);
  const bool ends = picture_in(place + 1) != picture_in(place);
  const auto packets =
      std::max(2L, std::lround(feed_.mbps * 1e6 / 8 / feed_.fps / feed_.programs / TS_SIZE));

  Bytes others;
  for (std::uint32_t program = 1; program < feed_.programs; ++program) {
    const std::uint64_t own_clock = mix(clip_seed_ + program) % kStampModulus;
    Random content(own_clock + place);
    for (long made = 0; made < packets; ++made) {
      std::uint8_t* packet = add_packet(others, video_pid_of(program), counters_);
      fill_payload(packet, content);
      if (begins && made == 0) {
        begin_picture(packet, {.keyframe = picture_in(place) % feed_.keyframe_every == 0,
                               .stamp = stamp_of(frames_made_) + own_clock});
      }
      if (ends && made + 1 == packets) pad(packet, content);
    }
  }
  frame_ = interleave(frame_, others);
}

void Encoder::add_tables() {
  add_pat(frame_, counters_, stream_id_, feed_.programs);
  for (std::uint32_t program = 0; program < feed_.programs; ++program) {
    std::vector<ProgramStream> streams;
    if (!feed_.sound_alone) streams.push_back({PMT_STREAMTYPE_VIDEO_AVC, video_pid_of(program)});
    if (program == 0 && (feed_.tone || feed_.sound_alone))
      streams.push_back({PMT_STREAMTYPE_AUDIO_MPEG2, kSoundPid});
    add_pmt(frame_, counters_, program, streams);
  }
}

}  // namespace lockstep::lab
