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

constexpr std::uint16_t kPmtPid = 0x1000;
constexpr std::uint16_t kVideoPid = 0x100;
constexpr std::uint16_t kSoundPid = 0x101;
constexpr std::uint16_t kNullPid = 0x1fff;
constexpr std::uint16_t kProgram = 1;
constexpr std::uint64_t kStampModulus = std::uint64_t{1} << 33U;
constexpr std::uint64_t kDecodeLead = 90'000 / 4;
constexpr std::uint8_t kPcrAdaptationBytes = 7;
constexpr size_t kTablePackets = 2;
/// The sound of so many pictures makes one PES, which is longer than a datagram.
constexpr std::uint64_t kPicturesOfSound = 4;
constexpr size_t kSoundPackets = 9;
constexpr size_t kMostNullsInARow = 20;

// An access unit delimiter, then the start of a slice; a keyframe has parameter sets between.
constexpr std::array<std::uint8_t, 11> kPlainUnits{0, 0, 0, 1, 0x09, 0xf0, 0, 0, 1, 0x41, 0x9a};
constexpr std::array<std::uint8_t, 25> kKeyUnits{
    0, 0, 0, 1,    0x09, 0xf0, 0,    0, 1, 0x67, 0x64, 0xff, 0x2a,
    0, 0, 1, 0x68, 0xee, 0x3c, 0x80, 0, 0, 1,    0x65, 0x88};

double draw_normal(Random& random) {
  const double radius = std::sqrt(random.exponential(2));
  return radius * std::cos(2 * std::numbers::pi * random.uniform());
}

/// Random bytes with no zero among them, and so no start code.
void fill_payload(std::uint8_t* packet, Random& random) {
  for (size_t at = TS_HEADER_SIZE; at < TS_SIZE; at += sizeof(std::uint64_t)) {
    const std::uint64_t word = random.next() | 0x1010101010101010ULL;
    std::memcpy(packet + at, &word, sizeof word);
  }
}

std::uint8_t* begin_section(std::uint8_t* packet) {
  ts_set_unitstart(packet);
  packet[TS_HEADER_SIZE] = 0;
  return packet + TS_HEADER_SIZE + 1;
}

void end_section(std::uint8_t* section, std::uint16_t id) {
  psi_set_tableidext(section, id);
  psi_set_version(section, 0);
  psi_set_current(section);
  psi_set_section(section, 0);
  psi_set_lastsection(section, 0);
  psi_set_crc(section);
}

void describe_stream(std::uint8_t* stream, std::uint8_t type, std::uint16_t pid) {
  pmtn_init(stream);
  pmtn_set_streamtype(stream, type);
  pmtn_set_pid(stream, pid);
  pmtn_set_desclength(stream, 0);
}

}  // namespace

Encoder::Encoder(const World& world, std::uint32_t index)
    : feed_(world.scenario().feed),
      random_(world.random("encoder", index, world.feed())),
      stream_id_((index << 15U) + (world.feed() << 9U)) {
  for (const Fault& fault : world.faults()) {
    if (fault.kind == FaultKind::kStopEncoder && world.nodes()[fault.target].encoder == index) {
      stops_.insert(stops_.begin(), fault);
    }
  }
  // A second encoder shares neither the first one's frame times nor its keyframes.
  const double keyframe_interval = feed_.keyframe_every / feed_.fps;
  start(kFeedStart + from_seconds(index * keyframe_interval * random_.uniform()));
}

void Encoder::start(TrueTime now) {
  started_ = next_time_ = now;
  frames_made_ = 0;
  lateness_ = {};
  // One run in four meets the wrap of the time stamps in its first half minute.
  first_stamp_ = kStampModulus - random_.below(random_.chance(0.25) ? 2'700'000 : kStampModulus);
  video_counter_ = sound_counter_ = pat_counter_ = pmt_counter_ = 0;
  ++stream_id_;
  frame_.clear();
  taken_ = 0;
  add_tables();
}

TrueTime Encoder::time_of(std::uint64_t frame) const {
  const double fps = feed_.fps * (1 + (feed_.clock_ppm / 1e6));
  return started_ + from_seconds(static_cast<double>(frame) / fps);
}

ByteView Encoder::take() {
  // The short datagram goes first, so that a frame's closing tables never travel alone.
  const size_t size = ((frame_.size() - taken_ - 1) % kDatagramBytes) + 1;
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

size_t Encoder::draw_packet_count(bool keyframe, Random& content) const {
  const double every = feed_.keyframe_every;
  const std::optional<SlateSpec>& slate = feed_.slate;
  const bool is_still = slate && next_time_ >= slate->begin && next_time_ < slate->end &&
                        !(keyframe && slate->full_keyframes);
  const double mean_bytes = (is_still ? slate->mbps : feed_.mbps) * 1e6 / 8 / feed_.fps;
  const double plain_bytes = mean_bytes * every / (every - 1 + feed_.keyframe_weight);
  const double sigma = feed_.size_spread;
  const double factor = std::exp((sigma * draw_normal(content)) - (sigma * sigma / 2));
  const double bytes = plain_bytes * (keyframe ? feed_.keyframe_weight : 1) * factor;
  return std::min<size_t>(std::lround(bytes / TS_SIZE), kMaxFrameBytes / TS_SIZE);
}

void Encoder::make_frame() {
  const bool keyframe = frames_made_ % feed_.keyframe_every == 0;
  // Tables go just before a PES start, which is the end of the frame before it.
  const auto tables_every = std::max<std::uint64_t>(1, std::lround(feed_.fps / 10));
  const std::uint64_t next_place = (frames_made_ + 1) % feed_.keyframe_every;
  const bool tables = next_place % tables_every == 0;
  Random still(keyframe ? 1 : 2);
  Random& content = feed_.still ? still : random_;
  const size_t packets = draw_packet_count(keyframe, content);

  frame_.clear();
  taken_ = 0;
  add_video_start(keyframe, content);
  const size_t others = 1 + (tables && !feed_.still ? kTablePackets : 0);
  add_video_rest(packets - std::min(packets, others), content);
  if (feed_.tone && frames_made_ % kPicturesOfSound == 0) add_tone();
  if (tables) add_tables();

  ++frames_made_;
  const auto datagrams = static_cast<int>((frame_.size() + kDatagramBytes - 1) / kDatagramBytes);
  const Duration time_left = std::max<Duration>(time_of(frames_made_) - next_time_, 0ms);
  datagram_gap_ = feed_.paced ? time_left / datagrams : Duration{};
}

std::uint8_t* Encoder::add_packet(std::uint16_t pid, std::uint8_t& counter) {
  frame_.resize(frame_.size() + TS_SIZE, 0xff);
  std::uint8_t* packet = &frame_[frame_.size() - TS_SIZE];
  ts_init(packet);
  ts_set_pid(packet, pid);
  ts_set_payload(packet);
  ts_set_cc(packet, counter++);
  return packet;
}

std::uint64_t Encoder::stamp() const {
  return first_stamp_ + std::llround(static_cast<double>(frames_made_) * 90'000 / feed_.fps);
}

void Encoder::add_video_start(bool keyframe, Random& content) {
  std::uint8_t* packet = add_packet(kVideoPid, video_counter_);
  fill_payload(packet, content);
  ts_set_unitstart(packet);
  ts_set_adaptation(packet, kPcrAdaptationBytes);
  if (keyframe) tsaf_set_randomaccess(packet);
  tsaf_set_pcr(packet, stamp() % kStampModulus);
  tsaf_set_pcrext(packet, 0);

  std::uint8_t* pes = ts_payload(packet);
  pes_init(pes);
  pes_set_streamid(pes, PES_STREAM_ID_VIDEO_MPEG);
  pes_set_length(pes, 0);
  pes_set_headerlength(pes, 0);
  pes_set_pts(pes, (stamp() + kDecodeLead) % kStampModulus);
  std::ranges::copy(keyframe ? ByteView(kKeyUnits) : ByteView(kPlainUnits), pes_payload(pes));
}

void Encoder::add_video_rest(size_t packets, Random& content) {
  for (; packets > 0; --packets) {
    std::uint8_t* packet = add_packet(kVideoPid, video_counter_);
    fill_payload(packet, content);
    // As in real streams, a picture ends in a padded packet.
    if (packets == 1) ts_set_adaptation(packet, 2 + content.below(160));
    if (!feed_.nulls || !random_.chance(0.03)) continue;
    for (auto nulls = 1 + random_.below(kMostNullsInARow); nulls > 0; --nulls) {
      std::uint8_t counter = 0;
      add_packet(kNullPid, counter);
    }
  }
}

void Encoder::add_tone() {
  Random tone(3);
  for (size_t made = 0; made < kSoundPackets; ++made) {
    std::uint8_t* packet = add_packet(kSoundPid, sound_counter_);
    fill_payload(packet, tone);
    if (made > 0) continue;
    ts_set_unitstart(packet);
    std::uint8_t* pes = ts_payload(packet);
    pes_init(pes);
    pes_set_streamid(pes, PES_STREAM_ID_AUDIO_MPEG);
    pes_set_length(pes, (kSoundPackets * (TS_SIZE - TS_HEADER_SIZE)) - PES_HEADER_SIZE);
    pes_set_headerlength(pes, 0);
    pes_set_pts(pes, (stamp() + kDecodeLead) % kStampModulus);
  }
}

void Encoder::add_tables() {
  std::uint8_t* pat = begin_section(add_packet(PAT_PID, pat_counter_));
  pat_init(pat);
  pat_set_length(pat, PAT_PROGRAM_SIZE);
  std::uint8_t* program = pat_get_program(pat, 0);
  patn_init(program);
  patn_set_program(program, kProgram);
  patn_set_pid(program, kPmtPid);
  end_section(pat, stream_id_);

  std::uint8_t* pmt = begin_section(add_packet(kPmtPid, pmt_counter_));
  pmt_init(pmt);
  pmt_set_length(pmt, feed_.tone ? 2 * PMT_ES_SIZE : PMT_ES_SIZE);
  pmt_set_pcrpid(pmt, kVideoPid);
  pmt_set_desclength(pmt, 0);
  describe_stream(pmt + PMT_HEADER_SIZE, PMT_STREAMTYPE_VIDEO_AVC, kVideoPid);
  if (feed_.tone)
    describe_stream(pmt + PMT_HEADER_SIZE + PMT_ES_SIZE, PMT_STREAMTYPE_AUDIO_MPEG2, kSoundPid);
  end_section(pmt, kProgram);
}

}  // namespace lockstep::lab
