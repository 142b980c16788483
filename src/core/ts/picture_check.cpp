#include "core/ts/picture_check.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace lockstep::ts {
namespace {

constexpr size_t kMemory = 64;
constexpr size_t kLeastExamples = 4;
constexpr Duration kLeastSilence = 2ms;
constexpr Duration kSameBurst = 500us;
/// An encoder may drop a picture too seldom for the recent ones to show it.
constexpr Duration kSkipMemory = 10min;

/// Three classes to each doubling.
long size_class(Duration step) { return std::lround(3 * std::log2(to_seconds(step))); }

}  // namespace

void PictureCheck::note_arrival(LocalTime arrived) {
  if (arrived > arrived_) silence_ = std::max(silence_, arrived - arrived_);
  arrived_ = arrived;
}

PictureCheck::Findings PictureCheck::add(const Packet& packet) {
  Findings findings;
  const Duration silence = std::exchange(silence_, {});
  if (packet.starts_unit()) {
    findings = begin_picture(packet);
  } else if (silence > open_.silence) {
    open_.silence = silence;
    open_.silence_ended = arrived_;
  }
  open_.padded_inside |= std::exchange(open_.ends_padded, packet.padded());
  if (open_.bytes_due) *open_.bytes_due -= std::ssize(packet.payload());
  return findings;
}

void PictureCheck::restart() {
  open_.is_begun = false;
  for (Picture& picture : recent_) picture.dts.reset();
}

PictureCheck::Findings PictureCheck::begin_picture(const Packet& packet) {
  Picture next{.is_begun = true,
               .first_packet_hash = std::hash<std::string_view>{}(text_of(packet.bytes()))};
  if (const std::optional<PesStart> start = pes_start(packet)) {
    next.dts = start->dts;
    next.bytes_due = start->size;
  }
  Findings findings;
  if (open_.is_begun) {
    if (open_.dts && next.dts) open_.step = to_duration(ticks_between(*open_.dts, *next.dts));
    findings = judge();
    learn(findings);
    // A second field may come without one.
    if (!next.dts) next.dts = open_.dts;
  }
  open_ = next;
  return findings;
}

PictureCheck::Findings PictureCheck::judge() const {
  Findings findings;
  findings.suggests_loss = is_stray();
  // With 3:2 pulldown the longer step is half as long again, and a skip two thirds more than that.
  findings.skips = habits_.longest_step > 0s && open_.step > habits_.longest_step * 8 / 5;
  if (habits_.pictures < kLeastExamples) return findings;

  findings.is_short = open_.is_short() && !habits_.falls_short;
  const bool ends_oddly = open_.bytes_due ? *open_.bytes_due != 0 && !habits_.falls_short
                                          : !open_.ends_padded && habits_.pads_ends();
  const bool stopped = findings.skips && stopped_for(*open_.step - habits_.longest_step);
  const bool runs_on = open_.padded_inside && !habits_.pads_inside;
  findings.is_odd = ends_oddly || stopped || runs_on;

  // Chance gives the first two signs now and then, so they need a skip that is not the encoder's.
  const bool is_new_skip = findings.skips && (runs_on || !skip_is_familiar());
  const bool goes_back = habits_.shortest_step > 0s && open_.step.value_or(kForever) <= 0s;
  findings.suggests_loss |= findings.is_odd && (is_new_skip || goes_back);
  return findings;
}

bool PictureCheck::stopped_for(Duration skipped) const {
  // A sender that sends only full datagrams holds a picture's tail back until the next picture.
  if (arrived_ - open_.silence_ended < kSameBurst) return false;
  // The loss may have begun late in one picture's time, and ended early in another's.
  return open_.silence >
         std::max(skipped - habits_.longest_step, (2 * habits_.longest_silence) + kLeastSilence);
}

bool PictureCheck::is_stray() const {
  return open_.dts && std::ranges::any_of(recent_, [this](const Picture& earlier) {
           if (!earlier.dts) return false;
           const Duration after = to_duration(ticks_between(*earlier.dts, *open_.dts));
           // Where B-frames come without a DTS, the stamps go back and forth by habit.
           const bool left_hole = !earlier.is_example && habits_.shortest_step > 0s;
           return (left_hole && after > 0s && after < earlier.step) ||
                  earlier.first_packet_hash == open_.first_packet_hash;
         });
}

bool PictureCheck::skip_is_familiar() const {
  const auto last = sound_steps_.find(size_class(open_.step.value_or(kForever)));
  return last != sound_steps_.end() && arrived_ - last->second < kSkipMemory;
}

// What only looked like loss is learnt too, so that a new habit costs one frame and not each.
void PictureCheck::learn(const Findings& findings) {
  if (open_.is_example && !findings.is_odd && open_.step > 0s) {
    sound_steps_[size_class(*open_.step)] = arrived_;
  }
  recent_.push_back(open_);
  if (recent_.size() > kMemory) recent_.pop_front();
  habits_ = {};
  for (const Picture& picture : recent_) {
    if (!picture.is_example) continue;
    ++habits_.pictures;
    habits_.padded_ends += picture.ends_padded ? 1 : 0;
    habits_.pads_inside |= picture.padded_inside;
    habits_.falls_short |= picture.is_short();
    habits_.longest_silence = std::max(habits_.longest_silence, picture.silence);
    if (!picture.step) continue;
    habits_.shortest_step = std::min(habits_.shortest_step, *picture.step);
    habits_.longest_step = std::max(habits_.longest_step, *picture.step);
  }
}

bool PictureCheck::unfinished() const {
  return open_.bytes_due != 0 && !open_.ends_padded && habits_.pads_ends();
}

}  // namespace lockstep::ts
