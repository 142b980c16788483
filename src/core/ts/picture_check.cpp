#include "core/ts/picture_check.h"

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

#include "core/ts/tables.h"

namespace lockstep::ts {
namespace {

constexpr size_t kMemory = 64;
constexpr size_t kLeastExamples = 4;
constexpr size_t kCounterWrapBytes = 16 * kPacketBytes;
/// The payload of a packet with an empty adaptation field, which muxers use inside pictures too.
constexpr size_t kBarelyPadded = 183;
constexpr Duration kLeastSilence = 2ms;
constexpr Duration kSameBurst = 500us;
/// Stamps are rounded to 90 kHz, and by some encoders to a millisecond.
constexpr Duration kStampRounding = 1ms;
/// An encoder may drop a picture too seldom for the recent ones to show it.
constexpr Duration kSkipMemory = 10min;
/// A counter shows most losses. So many holes with none such are a sender's that leaves out
/// padding.
constexpr int kHolesOfHabit = 3;
/// Well short of a counter's full circle.
constexpr int kMostTablesSkipped = 12;

/// The longest but for the longest eighth.
Duration longest_common(std::vector<Duration> all) {
  if (all.empty()) return {};
  const auto chosen = all.end() - 1 - (std::ssize(all) / 8);
  std::ranges::nth_element(all, chosen);
  return *chosen;
}

/// Three classes to each doubling.
long size_class(Duration step) { return std::lround(3 * std::log2(to_seconds(step))); }

}  // namespace

void PictureCheck::note_arrival(LocalTime arrived) {
  if (arrived > arrived_) silence_ = std::max(silence_, arrived - arrived_);
  if (packets_in_datagram_ == 0) last_space_ = std::max(arrived, arrived_) - arrived_;
  if (++packets_in_datagram_ == 1 && arrived >= arrived_ && open_.spacing.add(arrived - arrived_))
    open_.spans_longest_space = false;
  arrived_ = arrived;
  last_packet_was_video_ = false;
  packets_since_loss_ += has_loss_since_video_ ? 1 : 0;
}

// Junk may be the rest of a packet whose start filled up the one before it. A packet that two
// datagrams split, or that holds a header, was spliced for sure. Any other is in doubt until the
// stream has gone on unbroken.
void PictureCheck::note_junk(const Aligner::Gap& gap) {
  if (gap.bytes == 0) return;
  const bool spliced = gap.follows_short_packet || (gap.follows_split_packet && may_hide_loss_);
  if (spliced && last_packet_was_video_) note_loss();
  open_.ends_in_doubt |= last_packet_was_video_;
  note_hole(spliced ? kCounterWrapBytes : gap.bytes);
}

PictureCheck::Place PictureCheck::add(const Packet& packet, bool keyframe) {
  Counter::Step step = counter_.add(packet);
  // A true duplicate follows at once. In a still, a later picture can end in the very same packet.
  if (step == Counter::Step::kDuplicate && may_hide_loss_ && skips(silence_))
    step = Counter::Step::kJump;
  if (!packet.has_payload() || step == Counter::Step::kDuplicate) return Place::kNowhere;

  const Place place = cross(judge_step(step), step == Counter::Step::kNext, packet, keyframe);
  has_first_tables_ = has_loss_since_video_ = false;
  packets_since_loss_ = 0;
  const Duration silence = std::exchange(silence_, {});
  if (packet.starts_unit()) {
    const bool counts_on = step == Counter::Step::kNext;
    if (opening_ && open_.ends_at_seam) cross_seam(packet, counts_on, keyframe);
    if (!opening_) opening_ = {hash_of(packet.payload()), counts_on};
    begin_picture(packet);
  } else if (silence > open_.silence) {
    open_.silence = silence;
    open_.silence_ended = arrived_;
  }
  open_.spans_longest_space = true;
  open_.length = open_.spacing.total();
  open_.has_tables_inside = open_.tables > 0;
  open_.ends_in_doubt = false;
  last_packet_was_video_ = true;
  open_.seemed_to_end |=
      open_.ends_padded && !follows_padded_start_ && open_.last_payload < kBarelyPadded;
  const bool is_padded_start = packet.starts_unit() && packet.padded();
  pads_starts_ |= std::exchange(follows_padded_start_, is_padded_start) && !packet.starts_unit() &&
                  step == Counter::Step::kNext;
  open_.last_payload = packet.payload().size();
  open_.padded_inside |=
      std::exchange(open_.ends_padded, packet.padded() && !(is_padded_start && pads_starts_));
  if (open_.bytes_due) *open_.bytes_due -= std::ssize(packet.payload());
  return place;
}

// A muxer or a tuner may drop one table. When a piece of audio, or two PIDs' packets, are missing
// from the middle of a picture, it is datagrams that were lost, and those held video too.
void PictureCheck::add_other(const Packet& packet, bool is_of_program) {
  has_first_tables_ |= packet.pid() == kPatPid && packet.counter() == 0;
  Counter& counter = other_counters_[packet.pid()];
  const bool is_same_datagram =
      std::exchange(last_datagrams_[packet.pid()], datagrams_) == datagrams_;
  const Counter::Step step = counter.add(packet);
  if (packet.pid() == kPatPid) {
    open_.tables_count_on = (open_.tables == 0 || open_.tables_count_on) &&
                            step == Counter::Step::kNext && counter.is_believed();
    ++open_.tables;
    // A skip so soon after a loss is another, though this counter cannot show two.
    has_any_loss_ |= std::exchange(has_unchecked_skip_, false);
    awaits_tables_ = false;
  }
  has_any_loss_ |= may_hide_loss_ && step == Counter::Step::kJump && counter.is_first_jump();
  if (step != Counter::Step::kJump || !counter.is_believed()) return;
  const bool is_second = open_.jumped_pid.value_or(packet.pid()) != packet.pid();
  open_.jumped_pid = packet.pid();
  has_any_loss_ = true;
  if (!std::exchange(has_loss_since_video_, true)) ++packets_since_loss_;
  // A picture that states its length will show by itself whether it lacks anything.
  const bool has_length = open_.bytes_due && is_settled() && !habits_.falls_short;
  if (may_hide_loss_ && unfinished() && (is_of_program || is_second) && !is_same_datagram &&
      !has_length)
    note_loss();
}

PictureCheck::Break PictureCheck::judge_step(Counter::Step step) {
  const size_t hole = std::exchange(hole_bytes_, 0);
  const bool believed = counter_.is_believed();
  if (hole < kPacketBytes) {
    return believed && step == Counter::Step::kJump ? Break::kJump : Break::kNone;
  }
  const bool vouches = believed && step == Counter::Step::kNext && hole < kCounterWrapBytes;
  return vouches ? Break::kNone : Break::kHole;
}

PictureCheck::Place PictureCheck::cross(Break gap, bool counts_on, const Packet& packet,
                                        bool keyframe) {
  const bool starts = packet.starts_unit();
  if (gap == Break::kNone || (starts && (open_.ends_at_seam || !open_.is_begun))) {
    return Place::kInSequence;
  }
  // The step may show that it ends in a later picture's tail, but is no habit to be learnt.
  if (starts) open_.step = step_to(packet);
  const bool ends_here = open_.ends_padded && (starts || (is_settled() && !habits_.pads_inside));
  const bool is_whole =
      (ends_here || open_.bytes_due == 0) && !open_.is_broken && !open_.ends_in_doubt && !is_odd();
  open_.step.reset();
  if (!is_whole || is_stray()) {
    blame(Harm::kLoss);
    return Place::kInSequence;
  }
  // Between two pictures the DTS tells a lost one from other losses, and from a muxer that counts
  // badly. Joined segments and a restart count from zero, but so does one picture in 16 after a
  // loss. So where the stamps skip, the tables and a keyframe must show the muxer's start too.
  const std::optional<Duration> step = step_to(packet);
  const bool counts_afresh = gap == Break::kJump && packet.counter() == 0 &&
                             (!skips(step) || (keyframe && has_first_tables_));
  // Two fields may share a stamp, and a PCR steps unevenly, so a usual step may hide a picture.
  // After a sender's first picture no step is known to be usual.
  const bool may_hide_one = (habits_.shortest_step == 0s || !open_.has_own_dts) &&
                            (gap == Break::kHole || step.value_or(0s) / 2 >= habits_.shortest_step);
  const bool has_room = !counts_on && (may_hide_one || habits_.shortest_step == kForever);
  const bool follows = counts_afresh || (step && !skips(step) && !goes_back(step) && !has_room);
  if (starts && follows) return Place::kInSequence;

  // What came between the loss and this packet is in the whole picture's frame already, and may
  // belong to a lost one's.
  if (may_end_beyond_loss()) harm_ = Harm::kLoss;
  learn();
  open_ = {.is_begun = true, .is_broken = true, .dts = open_.dts};
  distrust_the_past();
  return Place::kAfterLostStart;
}

void PictureCheck::note_seam() {
  open_.ends_at_seam = true;
  for (Picture& picture : recent_) picture.dts.reset();
}

// A file that was cut anywhere and is looped, or a switch between two running encoders, joins one
// picture's head to another's tail, and one time in 16 the counter fits. The seam then shows only
// in the next picture's stamp, just as if the stamps alone had jumped. So it takes a sign that the
// bytes broke too: another PID's counter, or a picture that has opened the stream before.
void PictureCheck::cross_seam(const Packet& start, bool counts_on, bool keyframe) {
  const size_t hash = hash_of(start.payload());
  const bool is_loop = opening_ && opening_->payload_hash == hash;
  // A muxer that starts has no tail to send, and opens with a keyframe.
  if (!is_loop) opening_ = {hash, counts_on && !keyframe};
  const bool is_spliced = counts_on && opening_->follows_tail && (is_loop || open_.jumped_pid);
  // A picture that is known to be broken has cost its frame, and must not cost the new tables.
  if (!open_.is_broken && (is_spliced || is_cut())) blame(Harm::kCutShort);
  for (auto& [pid, counter] : other_counters_) counter.expect_new_count();
}

void PictureCheck::note_early_end(bool stopped) {
  if (unfinished() && stopped) blame(Harm::kCutShort);
  if (unfinished() && !stopped && hole_bytes_ >= kPacketBytes) blame(Harm::kLoss);
}

void PictureCheck::note_cut_off() {
  if (open_.is_begun && !is_padded_as_end() && open_.bytes_due != 0) blame(Harm::kCutShort);
}

void PictureCheck::note_splice() {
  if (open_.is_begun && open_.bytes_due != 0) blame(Harm::kCutShort);
}

void PictureCheck::change_video(Pid pid, bool has_ended) {
  const Harm harm = has_ended && is_settled() && unfinished() ? Harm::kCutShort : harm_;
  // The end of a picture may have come before its PID was known to be the video.
  const Counter counter = other_counters_[pid];
  *this = PictureCheck(may_hide_loss_);
  counter_ = counter;
  harm_ = harm;
}

void PictureCheck::blame(Harm harm) {
  harm_ = harm;
  open_.is_broken = true;
  distrust_the_past();
}

void PictureCheck::distrust_the_past() {
  // The skips that passed for the encoder's may have been losses.
  sound_steps_.clear();
  holes_in_time_ = 0;
  awaits_tables_ = other_counters_.contains(kPatPid);
  // The other counters will show this loss later, and must not blame another picture for it.
  for (auto& [pid, counter] : other_counters_) counter.expect_new_count();
}

PictureCheck::Harm PictureCheck::take_harm() { return std::exchange(harm_, Harm::kNone); }

void PictureCheck::begin_picture(const Packet& packet) {
  Picture next{.is_begun = true,
               .begins_inside_datagram = packets_in_datagram_ > 1,
               .pcr = packet.pcr(),
               .first_packet_hash = hash_of(packet.bytes())};
  if (const std::optional<PesStart> start = pes_start(packet)) {
    next.dts = start->dts;
    next.has_own_dts = start->dts.has_value();
    next.bytes_due = start->size;
  }
  if (open_.is_begun && !open_.ends_at_seam) {
    open_.step = step_to(packet);
    const bool is_short = is_settled() && open_.is_short() && !habits_.falls_short;
    const bool is_hidden = !open_.is_broken && hides_loss();
    const bool has_hole = !open_.is_broken && !is_hidden && has_hole_in_time();
    const int holes = hole_in_time_at_ > arrived_ - kSkipMemory ? holes_in_time_ : 0;
    has_unchecked_skip_ |= may_hide_loss_ && awaits_tables_ && skips(open_.step);
    // What only looks like loss is learnt too, so that a new habit costs one frame and not each.
    learn();
    if (is_short || is_hidden || (has_hole && holes < kHolesOfHabit)) blame(Harm::kLoss);
    if (has_hole) {
      holes_in_time_ = std::min(holes + 1, kHolesOfHabit);
      hole_in_time_at_ = arrived_;
    }
    // A second field may come without one.
    if (!next.dts) next.dts = open_.dts;
  }
  open_ = next;
}

bool PictureCheck::hides_loss() const {
  if (is_stray() || (open_.jumped_pid && skips(open_.step))) return true;
  if (may_hide_loss_ && open_.silence > kLongSilence && (skips(open_.step) || !had_tail_held()))
    return true;
  if (!is_odd()) return false;
  if (goes_back(open_.step)) return true;
  // Chance makes a picture odd now and then, so that needs a skip which is not the encoder's.
  if (!skips(open_.step)) return false;
  return runs_on() || ((stopped_for_skip() || !is_familiar(*open_.step)) && !tables_deny_loss());
}

bool PictureCheck::is_familiar(Duration step) const {
  const auto made = sound_steps_.find(size_class(step));
  return made != sound_steps_.end() && arrived_ - made->second < kSkipMemory;
}

// Only a PAT that comes after all of the picture has come after any loss that could have cut it.
bool PictureCheck::tables_deny_loss() const {
  if (!open_.tables_count_on || open_.has_tables_inside || habits_.has_tables_inside) return false;
  const std::int64_t skipped = (open_.step.value() - (habits_.usual_step / 2)) / habits_.usual_step;
  return habits_.tables > 0 && skipped > habits_.longest_without_tables &&
         std::cmp_less(skipped * habits_.tables, kMostTablesSkipped * habits_.pictures);
}

bool PictureCheck::has_hole_in_time() const {
  if (!may_hide_loss_ || !is_settled() || !open_.step || open_.bytes_due == 0) return false;
  // A picture is sent in its own time. If it fills that of skipped ones too, it ends in their tail,
  // unless its own was held back until sound or the next picture filled the datagram. A tail comes
  // no sooner than halfway through its picture's time.
  const bool is_paced = 2 * habits_.paced_pictures > habits_.pictures;
  if (skips(open_.step))
    return (is_paced || !habits_.holds_tails()) &&
           open_.length > *open_.step - (habits_.usual_step * 3 / 4) &&
           open_.length < open_.spacing.total();
  if (!is_paced) return false;
  const int datagrams = open_.spacing.count();
  const bool has_too_few = datagrams < habits_.fewest_datagrams;
  if (datagrams == 1) return has_too_few && unfinished();
  // Of a picture of two datagrams, the second may just be late.
  return open_.spacing.has_hole(*open_.step) &&
         (unfinished() || (open_.spans_longest_space && (datagrams > 2 || has_too_few)));
}

// With 3:2 pulldown the longer step is half as long again, and a skip two thirds more than that.
bool PictureCheck::skips(std::optional<Duration> step) const {
  return habits_.usual_step > 0s && step > habits_.usual_step * 8 / 5;
}

bool PictureCheck::goes_back(std::optional<Duration> step) const {
  return habits_.shortest_step > 0s && step.value_or(kForever) <= 0s;
}

std::optional<Duration> PictureCheck::step_to(const Packet& packet) const {
  const std::optional<Ticks> dts = pes_start(packet).value_or(PesStart{}).dts;
  if (const std::optional<Ticks> pcr = packet.pcr();
      pcr && open_.pcr && !(dts && open_.has_own_dts))
    return to_duration(ticks_between(*open_.pcr, *pcr));
  if (!dts || !open_.dts) return std::nullopt;
  return to_duration(ticks_between(*open_.dts, *dts));
}

bool PictureCheck::is_odd() const {
  if (!is_settled()) return false;
  const bool ends_oddly = open_.bytes_due ? *open_.bytes_due != 0 && !habits_.falls_short
                                          : !open_.ends_padded && habits_.pads_ends();
  return ends_oddly || stopped_for_skip() || runs_on();
}

bool PictureCheck::stopped_for_skip() const {
  if (!skips(open_.step) || had_tail_held()) return false;
  // On raw UDP a later picture's tail may happen to fill the stated length.
  if (open_.bytes_due == 0 && !may_hide_loss_) return false;
  // The loss may have begun late in one picture's time, and ended early in another's.
  return open_.silence > std::max(*open_.step - (2 * habits_.usual_step),
                                  (2 * habits_.usual_silence) + kLeastSilence);
}

// A tail can fill a datagram of its own, and a busy machine may be slow to send the next.
bool PictureCheck::had_tail_held() const {
  const bool is_slow = open_.step > kLongSilence && !skips(open_.step);
  return arrived_ - open_.silence_ended < (is_slow ? *open_.step / 2 : kSameBurst);
}

// It has come before, or belongs in a hole that was left earlier.
bool PictureCheck::is_stray() const {
  return may_hide_loss_ && open_.dts &&
         std::ranges::any_of(recent_, [this](const Picture& earlier) {
           if (!earlier.dts) return false;
           if (earlier.first_packet_hash == open_.first_packet_hash) return true;
           // Where B-frames come without a DTS, the stamps go back and forth by habit.
           if (!earlier.is_broken || habits_.shortest_step <= 0s) return false;
           const Duration after = to_duration(ticks_between(*earlier.dts, *open_.dts));
           return after > 0s && after < earlier.step;
         });
}

void PictureCheck::learn() {
  if (!open_.is_broken && !is_odd() && open_.step > 0s) {
    sound_steps_[size_class(*open_.step)] = arrived_;
  }
  if (open_.seemed_to_end && !open_.is_broken && !skips(open_.step)) padded_inside_at_ = arrived_;
  if (recent_.size() == kMemory) recent_.erase(recent_.begin());
  recent_.push_back(open_);
  habits_ = {};
  std::vector<Duration> steps;
  std::vector<Duration> silences;
  steps.reserve(kMemory);
  silences.reserve(kMemory);
  int without_tables = 0;
  for (const Picture& picture : recent_) {
    if (picture.is_broken) continue;
    ++habits_.pictures;
    habits_.starts_inside_datagrams += picture.begins_inside_datagram ? 1 : 0;
    habits_.padded_ends += picture.ends_padded ? 1 : 0;
    habits_.pads_inside |= picture.padded_inside;
    habits_.falls_short |= picture.is_short();
    silences.push_back(picture.silence);
    habits_.fewest_datagrams = std::min(habits_.fewest_datagrams, picture.spacing.count());
    habits_.tables += picture.tables;
    habits_.has_tables_inside |= picture.has_tables_inside;
    without_tables = picture.tables > 0 ? 0 : without_tables + 1;
    habits_.longest_without_tables = std::max(habits_.longest_without_tables, without_tables);
    if (!picture.step) continue;
    habits_.paced_pictures += picture.spacing.is_full(*picture.step) ? 1 : 0;
    steps.push_back(*picture.step);
    habits_.shortest_step = std::min(habits_.shortest_step, *picture.step);
    habits_.longest_step = std::max(habits_.longest_step, *picture.step);
  }
  habits_.usual_step = longest_common(std::move(steps));
  habits_.usual_silence = longest_common(std::move(silences));
}

bool PictureCheck::unfinished() const {
  if (!open_.is_begun || open_.bytes_due == 0) return false;
  if (is_settled() && !habits_.falls_short && open_.is_short()) return true;
  return !is_padded_as_end() && habits_.pads_ends();
}

bool PictureCheck::is_padded_as_end() const {
  return open_.ends_padded && open_.last_payload < kBarelyPadded &&
         arrived_ >= padded_inside_at_ + kSkipMemory;
}

// Null packets have no counter, and another PID's fits one time in 16. The loss lies between two
// datagrams, and in the longest silence if there was one.
bool PictureCheck::may_end_beyond_loss() const {
  return packets_since_loss_ > 1 ||
         (may_hide_loss_ && (packets_in_datagram_ > 1 || silence_ > last_space_ + kLeastSilence));
}

bool PictureCheck::follows_as_usual(const Packet& start) const {
  const std::optional<Duration> step = step_to(start);
  return !step || habits_.shortest_step == kForever ||
         (step > habits_.shortest_step - kStampRounding &&
          step < habits_.longest_step + kStampRounding);
}

bool PictureCheck::is_settled() const { return habits_.pictures >= kLeastExamples; }

}  // namespace lockstep::ts
