#include "lab/viewers/evidence.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "core/base/random.h"
#include "core/ts/tables.h"

namespace lockstep::lab {
namespace {

constexpr size_t kMostFirstBytes = 12 * ts::kPacketBytes;

/// Where each frame stands among those sent.
class SentFrames {
 public:
  explicit SentFrames(std::span<const Sighting> sent) : sent_(sent) {
    for (size_t place = 0; place < sent.size(); ++place) {
      by_hash_[sent[place].hash] = by_head_[sent[place].head_hash] = place;
    }
  }

  [[nodiscard]] const Sighting* find(std::uint64_t hash) const {
    const auto found = by_hash_.find(hash);
    return found == by_hash_.end() ? nullptr : &sent_[found->second];
  }

  /// A stream does not show the silence between a frame and the tables of a restarted encoder, so
  /// a viewer sees those two as one.
  [[nodiscard]] bool is_frame_and_tables(const Sighting& frame) const {
    const auto found = by_head_.find(frame.head_hash);
    if (found == by_head_.end()) return false;
    const size_t extra = frame.size - sent_[found->second].size;
    const auto after = sent_.subspan(found->second + 1);
    return extra <= kMostFirstBytes &&
           std::ranges::find(after, extra, &Sighting::size) != after.end();
  }

 private:
  std::span<const Sighting> sent_;
  std::unordered_map<std::uint64_t, size_t> by_hash_;
  std::unordered_map<std::uint64_t, size_t> by_head_;
};

/// Tables carry a CRC, so these are whole if they can be read.
bool holds_tables(ByteView packets) {
  ts::Tables tables;
  ts::for_each_packet(packets, [&](const ts::Packet& packet) { tables.add(packet); });
  return tables.main_program() != nullptr;
}

}  // namespace

void Evidence::add_frame(const Sighting& frame, std::optional<std::uint64_t> previous,
                         bool in_part) {
  frames_.try_emplace(mix(frame.hash + (in_part ? 1 : 0)) ^ previous.value_or(0),
                      Received{frame, previous, in_part});
}

void Evidence::add_part(const std::string& name, std::uint64_t hash) {
  if (parts_.try_emplace(name, hash).first->second != hash) add_wrong(name + " had two contents");
}

void Evidence::add_wrong(const std::string& what) {
  if (wrong_++ == 0) first_wrong_ = what;
}

void Evidence::merge(const Evidence& other) {
  if (wrong_ == 0) first_wrong_ = other.first_wrong_;
  wrong_ += other.wrong_;
  frames_.insert(other.frames_.begin(), other.frames_.end());
  for (const auto& [name, hash] : other.parts_) add_part(name, hash);
}

void Evidence::judge(std::span<const Sighting> sent, AudienceReport& report) {
  const SentFrames known(sent);
  for (const auto& [key, received] : frames_) {
    const Sighting* frame = known.find(received.frame.hash);
    const Sighting* previous = received.previous ? known.find(*received.previous) : nullptr;
    if (frame == nullptr) {
      if (known.is_frame_and_tables(received.frame)) continue;
      add_wrong(fmt::format("a frame of {} bytes was never sent", received.frame.size));
    } else if (previous != nullptr &&
               (received.in_part ? frame != previous + 1
                                 : frame->first_byte <= previous->first_byte)) {
      add_wrong(fmt::format("the frame sent at {:.3f} s followed the one sent at {:.3f} s",
                            second_of(frame->first_byte), second_of(previous->first_byte)));
    }
  }
  report.wrong = wrong_;
  report.first_wrong = first_wrong_;
}

BodyChecker::BodyChecker(Evidence& evidence, bool is_part)
    : evidence_(evidence),
      is_part_(is_part),
      cutter_([this](const Sighting& frame) { take(frame); }) {}

size_t BodyChecker::add(ByteView bytes) {
  const size_t frames_before = frames_;
  if (!partial_packet_.empty()) {
    const size_t taken = std::min(bytes.size(), ts::kPacketBytes - partial_packet_.size());
    partial_packet_.insert(partial_packet_.end(), bytes.begin(), bytes.begin() + taken);
    bytes = bytes.subspan(taken);
    if (partial_packet_.size() < ts::kPacketBytes) return 0;
    add_packets(partial_packet_);
  }
  const size_t whole = bytes.size() - (bytes.size() % ts::kPacketBytes);
  add_packets(bytes.first(whole));
  partial_packet_.assign(bytes.begin() + whole, bytes.end());
  return frames_ - frames_before;
}

void BodyChecker::finish(const std::string& name) {
  cutter_.flush();
  if (!partial_packet_.empty() || frames_ == 0) evidence_.add_wrong(name + " is cut short");
  evidence_.add_part(name, hash_);
}

void BodyChecker::add_packets(ByteView packets) {
  const size_t kept = std::min(packets.size(), kMostFirstBytes - first_bytes_.size());
  first_bytes_.insert(first_bytes_.end(), packets.begin(), packets.begin() + kept);
  // Time stands still, since a pause on a connection does not end a frame.
  cutter_.add(TrueTime{}, packets);
}

void BodyChecker::take(const Sighting& frame) {
  const bool first = std::exchange(hash_, mix(hash_ + frame.hash)) == 0;
  if (first && !ts::pes_start(ts::Packet(first_bytes_))) {
    if (frame.size > first_bytes_.size() ||
        !holds_tables(ByteView(first_bytes_).first(frame.size))) {
      evidence_.add_wrong("a response began with something other than a frame or its tables");
    }
    return;
  }
  if (!is_part_ && frames_ == 0 && !frame.keyframe) {
    evidence_.add_wrong("a stream did not start at a keyframe");
  }
  evidence_.add_frame(frame, std::exchange(previous_, frame.hash), is_part_);
  ++frames_;
}

}  // namespace lockstep::lab
