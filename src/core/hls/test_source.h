#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <utility>

#include "core/base/random.h"
#include "core/hls/playlist.h"
#include "core/marks/marker.h"
#include "core/marks/openings.h"

namespace lockstep {

/// For tests: numbers and marks frames as a source does, and can make up a feed to do it with.
class TestSource {
 public:
  static constexpr ts::Pid kPmtPid = 0x1000;
  static constexpr ts::Pid kVideoPid = 0x100;

  double fps = 60;
  std::uint64_t keyframe_every = 60;
  size_t packets_in_frame = 2;
  /// Stands in the PMT.
  std::uint8_t stream_type = 0x1b;
  bool repeats_tables = true;

  Frame sign(Bytes bytes, const FrameTraits& traits) {
    Frame frame{.epoch = epoch_,
                .number = number_++,
                .capture = now_,
                .capture_utc = UtcTime{1'800'000'000s} + now_.time_since_epoch(),
                .traits = traits};
    frame.bytes = std::move(bytes);
    frame.opening = openings_.add(frame.bytes, traits.keyframe);
    marker_.add(frame, Break::kNothing, /*is_unchecked=*/true);
    marker_.commit(frame.number, kRate);
    marker_.mark(frame);
    news_.push_back(marker_.news());
    const Marks marks = *marks_of(frame);
    if (marks.opens_segment()) tags_[marks.segment] = marks.tag;
    now_ += traits.span;
    return frame;
  }

  /// The next made-up frame. A fresh encoder sends its tables first, as a frame of their own.
  Frame next() {
    Bytes bytes;
    if (std::exchange(fresh_encoder_, false)) {
      append_tables(bytes);
      return sign(bytes, {.span = 1ms});
    }
    const bool first = pictures_ == 0;
    const bool keyframe = make_picture(bytes);
    return sign(bytes,
                {.keyframe = keyframe, .discontinuity = first, .span = from_seconds(1 / fps)});
  }

  /// Of a segment that has opened, or one of its parts.
  [[nodiscard]] std::string name(std::uint64_t segment,
                                 std::optional<std::uint64_t> part = std::nullopt) const {
    return MediaName{tags_.at(segment), segment, part}.to_string();
  }

  /// So many pictures are left out, and time runs on.
  void hold_still(std::uint64_t pictures) {
    pictures_ += pictures;
    now_ += from_seconds(static_cast<double>(pictures) / fps);
  }

  /// From now on a group may end early, as where an encoder sees a change of scene.
  void change_scene_now_and_then(std::uint64_t seed) { scenes_.emplace(seed); }

  /// The time stamps go on from elsewhere, and the group of pictures goes on as it was.
  void move_time_base(StreamTime by) { first_stamp_ += by.count(); }

  void restart_encoder(Duration silence) {
    now_ += silence;
    pictures_ = group_start_ = 0;
    first_stamp_ = random_.next();
    fresh_encoder_ = true;
  }

  /// A standby with the same encoder, which has heard of the last frame, carries on after it.
  void hand_over() {
    epoch_ += 1 + random_epochs_.below(1000);
    marker_ = Marker();
    marker_.hear(news_.back(), true);
  }

  /// A source with no input from before starts after `silence`. It has not heard of the last
  /// `unheard` frames.
  void restart(Duration silence, size_t unheard = 0) {
    hold_still(static_cast<std::uint64_t>(to_seconds(silence) * fps));
    number_ += 1000;
    news_.resize(news_.size() - unheard);
    hand_over();
  }

  /// The same, but with an encoder of its own.
  void cut_in(Duration silence, size_t unheard = 0) {
    restart(silence, unheard);
    marker_.cut_in();
  }

  /// As a source that has had the same frames would hear them.
  void hear(const TestSource& other) { marker_.hear(other.marker_.news(), true); }
  /// So many pictures never reach the source.
  void lose(std::uint64_t pictures) {
    for (Bytes unseen; pictures > 0; --pictures, ++number_) {
      make_picture(unseen);
      now_ += from_seconds(1 / fps);
    }
  }

  static Bytes with_crc(Bytes section) {
    const std::uint32_t crc = ts::section_crc(section);
    for (const unsigned shift : {24U, 16U, 8U, 0U}) section.push_back(crc >> shift);
    return section;
  }

 private:
  /// Returns whether it is a keyframe.
  bool make_picture(Bytes& out) {
    if (scenes_ && scenes_->chance(0.01)) group_start_ = pictures_;
    const bool keyframe = (pictures_ - group_start_) % keyframe_every == 0;
    append_picture(out, keyframe);
    if (++pictures_ % 6 == 0 && repeats_tables) append_tables(out);
    return keyframe;
  }

  void append_picture(Bytes& out, bool keyframe) {
    const std::uint64_t stamp =
        first_stamp_ + std::llround(static_cast<double>(pictures_) * 9e4 / fps);
    const auto byte = [](std::uint64_t value) { return static_cast<std::uint8_t>(value); };
    const Bytes start{0,
                      0,
                      1,
                      0xe0,
                      0,
                      0,
                      0x80,
                      0x80,
                      5,
                      byte(0x21 | ((stamp >> 29U) & 0x0eU)),
                      byte(stamp >> 22U),
                      byte((stamp >> 14U) | 1U),
                      byte(stamp >> 7U),
                      byte((stamp << 1U) | 1U)};
    for (size_t index = 0; index < packets_in_frame; ++index) {
      Bytes packet{ts::kSyncByte, byte((index == 0 ? 0x40U : 0U) | (kVideoPid >> 8U)),
                   byte(kVideoPid), byte(0x10U | (counters_[0]++ & 0x0fU))};
      if (index == 0 && keyframe) {
        // An adaptation field that says "random access".
        packet.back() |= 0x20U;
        packet.push_back(1);
        packet.push_back(0x40);
      }
      if (index == 0) std::ranges::copy(start, std::back_inserter(packet));
      packet.push_back(byte(random_.next()));
      packet.resize(ts::kPacketBytes, byte(random_.next()));
      out.insert(out.end(), packet.begin(), packet.end());
    }
  }

  void append_tables(Bytes& out) {
    const Bytes pat{0, 0xb0, 13, 0, 1, 0xc1, 0, 0, 0, 1, 0xf0, 0};
    const Bytes pmt{2, 0xb0, 18, 0, 1, 0xc1, 0, 0, 0xe1, 0, 0xf0, 0, stream_type, 0xe1, 0, 0xf0, 0};
    ts::append_section(out, ts::kPatPid, counters_[1], with_crc(pat));
    ts::append_section(out, kPmtPid, counters_[2], with_crc(pmt));
  }

  static constexpr double kRate = 200e3;

  Marker marker_;
  std::vector<Bytes> news_;
  Openings openings_;
  std::map<std::uint64_t, SegmentTag> tags_;
  Random random_{1};
  Random random_epochs_{2};
  Epoch epoch_ = 7;
  FrameNumber number_ = 0;
  FeedTime now_{};
  std::uint64_t pictures_ = 0;
  std::uint64_t group_start_ = 0;
  std::optional<Random> scenes_;
  /// Three seconds short of the wrap.
  std::uint64_t first_stamp_ = (std::uint64_t{1} << 33U) - 270'000;
  std::array<unsigned, 3> counters_{};
  bool fresh_encoder_ = true;
};

}  // namespace lockstep
