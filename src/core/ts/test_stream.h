#pragma once

// Generated transport streams, and a record of what a Framer makes of them. For tests.

#include <algorithm>
#include <map>
#include <mutex>
#include <vector>

#include "core/base/random.h"
#include "core/ts/framer.h"
#include "core/ts/tables.h"

namespace lockstep::ts {

struct TestStreamShape {
  std::uint8_t video_type = 0x1b;
  /// kNullPid for a stream without video.
  Pid video_pid = 0x100;
  Pid pcr_pid = 0x100;
  Ticks first_dts = 10 * kTicksPerSecond;
  Ticks frame_ticks = kTicksPerSecond / 60;
  size_t picture_bytes = 6000;
  size_t keyframe_bytes = 30'000;
  int keyframe_every = 30;
  /// Pads with null packets up to this rate. A large frame then delays the ones after it.
  std::optional<double> mux_bps;
  /// Lists a program that is absent, a radio program, this one and another with video.
  bool several_programs = false;
  bool has_tables = true;
  bool has_headers = true;
  bool lists_private_pid = true;
  bool states_pes_length = false;
  std::uint64_t seed = 1;
  /// The sound is the same whatever the seed, and repeats itself after so many pieces.
  std::optional<int> sound_period;
  /// Every picture holds the same data, as with bars in an intra-only codec.
  bool is_still = false;
};

/// A muxer of made-up pictures with B-frame time stamps, audio, a private PID and tables.
class TestStream {
 public:
  static constexpr Pid kAudioPid = 0x1e1;
  static constexpr Pid kPrivatePid = 0x1ff0;
  static constexpr Pid kPmtPid = 0x42;

  explicit TestStream(const TestStreamShape& stream_shape = {})
      : shape(stream_shape), random_(shape.seed) {}

  /// When the next frame's first byte is due, from the first frame's.
  [[nodiscard]] Duration time() const { return to_duration(clock()); }

  Bytes next_frame() {
    out_.clear();
    const bool key = number_ % shape.keyframe_every == 0;
    const Ticks dts = shape.first_dts + (number_ * shape.frame_ticks);
    if (shape.video_pid != kNullPid) add_picture(shape.video_pid, dts, key);
    if (shape.pcr_pid != shape.video_pid) add_packet(shape.pcr_pid, {}, false, true);
    if (shape.has_tables && number_ % 6 == 0) add_tables();
    if (shape.several_programs) add_picture(0x50, dts + kTicksPerSecond * 500, key);
    if (number_ % 2 == 0) add_pes(kAudioPid, 0xc0, dts, sound());
    if (number_ % 20 == 0) add_section(kPrivatePid, 0xfc, 0, noise(20));
    ++number_;
    while (shape.mux_bps && clock() < number_ * shape.frame_ticks) {
      add_packet(kNullPid, Bytes(184, 0xff), false, false);
    }
    return out_;
  }

  /// One PES packet of the video, with the next picture's stamps.
  Bytes next_video_pes(ByteView data) {
    out_.clear();
    add_pes(shape.video_pid, 0xe0, shape.first_dts + (number_ * shape.frame_ticks), data);
    return out_;
  }

  /// As an encoder does that cannot keep up.
  void drop_frame() { ++number_; }

  std::vector<Bytes> frames(size_t count) {
    std::vector<Bytes> all(count);
    std::ranges::generate(all, [this] { return next_frame(); });
    return all;
  }

  /// May be changed between frames.
  TestStreamShape shape;

 private:
  [[nodiscard]] Ticks clock() const {
    if (!shape.mux_bps) return number_ * shape.frame_ticks;
    return static_cast<Ticks>(static_cast<double>(packets_) * kPacketBytes * 8 / *shape.mux_bps *
                              kTicksPerSecond);
  }

  /// Without a zero, so that it holds no start code.
  static Bytes noise(size_t size, Random& random) {
    Bytes bytes(size);
    for (std::uint8_t& byte : bytes) byte = 1 + random.below(255);
    return bytes;
  }
  Bytes noise(size_t size) { return noise(size, random_); }

  Bytes sound() {
    Random tone(number_ / 2 % shape.sound_period.value_or(1));
    return noise(500, shape.sound_period ? tone : random_);
  }

  static void put(Bytes& out, std::uint64_t value, unsigned size) {
    while (size-- > 0) out.push_back(value >> (8 * size));
  }

  void add_picture(Pid pid, Ticks dts, bool key) {
    Bytes data;
    if (shape.video_type == 0x02) {
      if (key) put(data, 0x000001b3'ffffffff, 8);
      put(data, key ? 0x00000100'0108 : 0x00000100'0110, 6);
    } else if (shape.video_type == 0x24) {
      if (key && shape.has_headers) put(data, 0x000001'4201'01, 6);
      put(data, key ? 0x000001'2a01'80 : 0x000001'0201'80, 6);
    } else {
      if (key && shape.has_headers) put(data, 0x000001'6764'ff, 6);
      put(data, key ? 0x000001'6588 : 0x000001'419a, 5);
    }
    const size_t mean = key ? shape.keyframe_bytes : shape.picture_bytes;
    Random still(shape.seed);
    Random& random = shape.is_still ? still : random_;
    const Bytes rest = noise(mean - random.below((mean / 4) + 1), random);
    data.insert(data.end(), rest.begin(), rest.end());
    add_pes(pid, shape.video_type == kAv1Type ? 0xbd : 0xe0, dts, data);
  }

  void add_pes(Pid pid, std::uint8_t stream_id, Ticks dts, ByteView data) {
    Bytes pes{0, 0, 1, stream_id, 0, 0, 0x80, 0xc0, 10};
    for (const Ticks ticks : {dts + ((number_ * 2 % 3) * shape.frame_ticks), dts}) {
      const auto stamp = static_cast<std::uint64_t>(ticks % kTickWrap / 300);
      put(pes, 0x31 | ((stamp >> 29U) & 0x0eU), 1);
      put(pes, (stamp >> 14U) | 1U, 2);
      put(pes, (stamp << 1U) | 1U, 2);
    }
    pes.insert(pes.end(), data.begin(), data.end());
    if (shape.states_pes_length && pes.size() - 6 <= 0xffff) {
      pes[4] = (pes.size() - 6) >> 8U;
      pes[5] = pes.size() - 6;
    }
    // Never a whole number of packets, so that where a picture ends is plain.
    for (ByteView rest = pes; !rest.empty();) {
      const bool first = rest.size() == pes.size();
      const bool with_pcr =
          pid == shape.pcr_pid && (shape.mux_bps ? clock() - last_pcr_ > kPcrEvery : first);
      const size_t room = with_pcr ? 176 : 184;
      const size_t size = rest.size() == room ? room - 1 : std::min(room, rest.size());
      add_packet(pid, rest.first(size), first, with_pcr);
      rest = rest.subspan(size);
    }
  }

  void add_packet(Pid pid, ByteView payload, bool start, bool with_pcr) {
    const size_t payload_at = out_.size() + kPacketBytes - payload.size();
    unsigned& counter = counters_[pid];
    put(out_, (unsigned{kSyncByte} << 16U) | (start ? 0x4000U : 0U) | pid, 3);
    put(out_,
        (payload.size() < 184 ? 0x20U : 0U) |
            (payload.empty() ? (counter + 15) % 16 : 0x10U | (counter++ % 16)),
        1);
    if (payload.size() < 184) put(out_, 183 - payload.size(), 1);
    if (payload.size() < 183) put(out_, with_pcr ? 0x10 : 0, 1);
    if (with_pcr) {
      last_pcr_ = clock();
      const auto pcr =
          static_cast<std::uint64_t>((shape.first_dts - kDtsLead + last_pcr_) % kTickWrap);
      put(out_, ((pcr / 300) << 15U) | 0x7e00U | (pcr % 300), 6);
    }
    out_.resize(payload_at, 0xff);
    out_.insert(out_.end(), payload.begin(), payload.end());
    ++packets_;
  }

  void add_section(Pid pid, std::uint8_t table, std::uint16_t id, ByteView body) {
    Bytes section{table};
    put(section, 0xb000U | (body.size() + 9), 2);
    put(section, (std::uint64_t{id} << 24U) | 0xc10000U, 5);
    section.insert(section.end(), body.begin(), body.end());
    put(section, section_crc(section), 4);
    const size_t before = out_.size();
    append_section(out_, pid, counters_[pid], section);
    packets_ += (out_.size() - before) / kPacketBytes;
  }

  void add_pmt(Pid pid, std::uint16_t number, Pid pcr_pid, const std::vector<Stream>& streams) {
    Bytes body;
    put(body, (std::uint64_t{pcr_pid} << 16U) | 0xe000f000U, 4);
    for (const Stream& stream : streams) {
      if (stream.pid == kNullPid) continue;
      put(body, stream.type, 1);
      put(body, (std::uint64_t{stream.pid} << 16U) | 0xe000f000U, 4);
      body.back() = 80;  // A descriptor, long enough that the table spans packets.
      body.resize(body.size() + 80, 78);
      if (stream.type == kAv1Type) std::ranges::copy(bytes_of("\5\116AV01"), body.end() - 80);
    }
    add_section(pid, 2, number, body);
  }

  void add_tables() {
    Bytes pat;
    if (shape.several_programs) put(pat, 0x0001e040'0002e041, 8);
    put(pat, 0x0003e000U | kPmtPid, 4);
    if (shape.several_programs) put(pat, 0x0004e043, 4);
    add_section(kPatPid, 0, 1, pat);
    if (shape.several_programs) {
      add_pmt(0x41, 2, kNullPid, {{kAudioPid, 0x03}});
      add_pmt(0x43, 4, kNullPid, {{0x50, shape.video_type}});
    }
    add_pmt(kPmtPid, 3, shape.pcr_pid,
            {{kAudioPid, 0x0f},
             {shape.video_pid, shape.video_type},
             {shape.lists_private_pid ? kPrivatePid : kNullPid, 0x86}});
  }

  static constexpr std::uint8_t kAv1Type = 6;
  static constexpr Ticks kPcrEvery = kTicksPerSecond / 50;
  static constexpr Ticks kDtsLead = kTicksPerSecond * 7 / 10;

  Random random_;
  Bytes out_;
  std::map<Pid, unsigned> counters_;
  std::int64_t number_ = 0;
  std::uint64_t packets_ = 0;
  Ticks last_pcr_ = -kTicksPerSecond;
};

inline Bytes joined(const std::vector<Bytes>& pieces) {
  Bytes all;
  for (const Bytes& piece : pieces) all.insert(all.end(), piece.begin(), piece.end());
  return all;
}

inline std::string picture_of(ByteView frame) {
  std::string picture;
  for_each_packet(frame, [&picture](const Packet& packet) {
    if (packet.pid() == TestStreamShape{}.video_pid) picture += text_of(packet.payload());
  });
  return picture;
}

/// Keeps events, from any thread.
class EventCollector : public EventSink {
 public:
  void report(Event event) override {
    const std::lock_guard lock(mutex_);
    lines_.push_back(std::string(event.name) + ": " + event.message);
  }
  /// Each is "NAME: MESSAGE".
  [[nodiscard]] std::vector<std::string> lines() const {
    const std::lock_guard lock(mutex_);
    return lines_;
  }
  [[nodiscard]] size_t count(std::string_view text) const {
    return std::ranges::count_if(
        lines(), [text](const std::string& line) { return line.find(text) != std::string::npos; });
  }

 private:
  mutable std::mutex mutex_;
  std::vector<std::string> lines_;
};

/// Keeps the frames that a Framer has ended.
class FrameCollector : public FrameSink {
 public:
  struct Cut {
    LocalTime capture{};
    Bytes bytes;
    FrameTraits traits;
    bool follows_loss = false;
  };

  void begin_frame(LocalTime /*now*/, LocalTime capture, bool follows_loss) override {
    open_ = {.capture = capture, .follows_loss = follows_loss};
  }
  void add_bytes(LocalTime /*now*/, ByteView more, bool /*keyframe*/) override {
    open_.bytes.insert(open_.bytes.end(), more.begin(), more.end());
  }
  void end_frame(LocalTime /*now*/, const FrameTraits& traits) override {
    open_.traits = traits;
    cuts.push_back(std::move(open_));
  }

  [[nodiscard]] std::vector<Bytes> bytes() const {
    std::vector<Bytes> all(cuts.size());
    std::ranges::transform(cuts, all.begin(), &Cut::bytes);
    return all;
  }
  /// The places of the frames with that trait.
  [[nodiscard]] std::vector<size_t> having(bool FrameTraits::* trait) const {
    std::vector<size_t> places;
    for (size_t i = 0; i < cuts.size(); ++i) {
      if (cuts[i].traits.*trait) places.push_back(i);
    }
    return places;
  }

  /// The places among `sent` of those that did not pass whole. If anything else passed, the list
  /// ends in a place beyond them.
  [[nodiscard]] std::vector<size_t> missed_of(const std::vector<Bytes>& sent) const {
    std::vector<size_t> places;
    size_t next = 0;
    for (const Cut& cut : cuts) {
      if (cut.traits.damaged) continue;
      while (next < sent.size() && sent[next] != cut.bytes) places.push_back(next++);
      if (next++ == sent.size()) places.push_back(next);
    }
    while (next < sent.size()) places.push_back(next++);
    return places;
  }

  std::vector<Cut> cuts;

 private:
  Cut open_;
};

/// A Framer in virtual time.
class TestFramer : public FrameCollector {
 public:
  void wait_until(LocalTime time) {
    while (framer.next_wake() <= time) {
      now = std::max(now, framer.next_wake());
      framer.advance(now);
    }
    now = std::max(now, time);
  }
  void send(ByteView data, size_t datagram_bytes = 1316) {
    for (size_t at = 0; at < data.size(); at += datagram_bytes) {
      framer.handle_bytes(now, now, data.subspan(at, std::min(datagram_bytes, data.size() - at)));
    }
  }
  /// One burst for each frame, at 60 a second.
  void play(const std::vector<Bytes>& frames, size_t datagram_bytes = 1316) {
    for (const Bytes& frame : frames) {
      send(frame, datagram_bytes);
      wait_until(now + Duration{1s} / 60);
    }
  }
  void finish() { wait_until(now + 2s); }

  EventCollector events;
  Framer framer{*this, events};
  LocalTime now{1000s};
};

}  // namespace lockstep::ts
