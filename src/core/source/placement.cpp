#include "core/source/placement.h"

#include <algorithm>
#include <ranges>

#include "core/marks/marks.h"
#include "core/source/line_of_time.h"
#include "core/ts/picture_stamp.h"

namespace lockstep {
namespace {

constexpr Duration kCompareInFullEvery = 100ms;
/// A clock that slews moves by less in the time that a ledger holds.
constexpr Duration kLeastClockStep = 100ms;
/// One encoder's pictures stray by less from their usual lag. Further off is a loop's other round.
constexpr Duration kMostStray = 1s;
constexpr Duration kSampleEvery = 1s;

std::uint32_t low_stamp(ts::Ticks stamp) {
  return static_cast<std::uint32_t>(stamp / (ts::kTicksPerSecond / StreamTime::period::den));
}

PictureSample sample_of(const PictureId& id) {
  return {low_stamp(id.stamp.value()), static_cast<std::uint32_t>(id.picture)};
}

/// What stays the same if a muxer stamps the picture anew.
std::uint32_t content_of(const PictureSample& sample) {
  return sample.picture - (sample.stamp * (ts::kTicksPerSecond / StreamTime::period::den));
}

/// The bytes of the frame's own picture, which every muxer has alike.
size_t weight_of(ByteView frame) {
  if (!ts::picture_stamp(frame)) return frame.size();
  size_t bytes = 0;
  ts::for_each_packet(frame, [&, pid = ts::Packet(frame).pid()](const ts::Packet& packet) {
    if (packet.pid() == pid) bytes += packet.payload().size();
  });
  return bytes;
}

}  // namespace

std::uint32_t hash_of_numbers(const Intake::Piece& piece) {
  const Frame& frame = piece.numbered;
  // The other marks may differ between sound sources, as a date does by its rounding.
  const Marks marks = decode_body<Marks>(frame.marks).value_or(Marks{});
  return short_digest(digest_of(
      encode(frame.first_datagram, frame.first_packet, frame.stamp, marks.segment, marks.tag)));
}

void Placement::take_input() {
  next_serial_ = std::max(next_serial_, intake_.begin_serial());
  for (; intake_.holds(next_serial_) && intake_[next_serial_].ended; ++next_serial_) {
    const Intake::Piece& piece = intake_[next_serial_];
    if (piece.bytes.empty() || piece.is_slate) continue;
    if (piece.traits.is_flawed()) match_.note_flaw();
    sound_.add_own(piece.capture, piece.bytes);
    input_.add({.number = next_serial_,
                .time = piece.capture,
                .id = identify(piece.bytes, piece.traits),
                .follows_loss = piece.follows_loss});
    has_changed_ = true;
  }
}

void Placement::add(const FramePtr& frame) {
  if (frames_.contains(frame->number)) return;
  if (is_slate(*frame)) {
    keep(*frame, std::nullopt);
    // The leader's looped file can be replaced by our input only until its first frame is due.
    if (is_slate(*frames_.begin()->second.frame)) note_slate(frame->capture);
    return;
  }
  if (frame->capture > slate_until_) keep(*frame, std::nullopt);
  if (frame->traits.is_flawed()) match_.note_flaw();
  sound_.add_feeds(local(frame->capture), frame->bytes);
  enter(frame->epoch, frame->run,
        {.number = frame->number,
         .time = local(frame->capture),
         .id = identify(frame->bytes, frame->traits)});
}

void Placement::add(const SignedEpoch& followed) {
  const Beacon& beacon = followed.beacon.body;
  const auto last = std::exchange(last_beacon_, {beacon.epoch, beacon.time});
  if (last == last_beacon_) return;
  if (last.first != beacon.epoch && slate_until_ > beacon.newest_capture)
    slate_until_ = beacon.newest_capture;
  if (beacon.slate_until) note_slate(std::min(*beacon.slate_until, beacon.newest_capture));
  // Spares for an epoch's first frames are needed most, and no later beacon tells where those are.
  const std::optional<Landmark>& opening = followed.epoch_start.body.landmark;
  if (last.first != beacon.epoch && opening && opening->capture > beacon.time - beacon.latency)
    add(beacon, *opening);
  if (beacon.landmark) add(beacon, *beacon.landmark);
  if (beacon.newest_run != run_) return;
  samples_ = beacon.samples;
  // Its source has seen that our encoder is another, which our own input may be too late to show.
  if (beacon.unlike && beacon.unlike == own_run_ && !match_.pair) match_.is_told_apart = true;
}

void Placement::add(const Beacon& beacon, const Landmark& landmark) {
  if (feed_.find(landmark.number) == nullptr || beacon.newest_run != run_) {
    // After a restart it may be all that is known of the feed, and it need not have a stamp.
    const bool is_newest = landmark.capture > beacon.newest_capture - kLongestUsualPause;
    enter(beacon.epoch, beacon.newest_run,
          {.number = landmark.number,
           .time = local(landmark.capture),
           .id = {.head = landmark.head,
                  .picture = landmark.picture,
                  .bytes = landmark.bytes,
                  .stamp = landmark.stamp,
                  .keyframe = landmark.keyframe,
                  .whole = true},
           .near_stamp = is_newest ? newest_stamp(beacon) : std::nullopt});
  }
  if (!landmark.numbers_hash || landmark.capture <= slate_until_ ||
      (!landmarks_.empty() && landmarks_.back().number >= landmark.number))
    return;
  landmarks_.push_back(landmark);
  while (landmarks_.front().capture < landmark.capture - Ledger::kMemory) landmarks_.pop_front();
  has_changed_ = true;
}

void Placement::add_own(const Frame& frame, Intake::Serial serial) {
  keep(frame, serial);
  admit(frame, serial);
}

void Placement::admit(const Frame& frame, Intake::Serial serial) {
  const Ledger::Entry* own = input_.find(serial);
  if (own == nullptr) return;
  enter(frame.epoch, frame.run,
        {.number = frame.number, .time = local(frame.capture), .id = own->id});
  const LocalTime aired_at = local(frame.capture);
  match_ = {.pair = {{frame.number, serial, aired_at, own->time - aired_at}}, .was_equal = true};
  own_run_ = frame.run;
}

void Placement::keep(Frame frame, std::optional<Intake::Serial> twin) {
  const std::optional<ts::Ticks> stamp = ts::stamped(frame).stamp;
  const Bytes bytes = std::exchange(frame.bytes, {});
  const FramePtr kept = std::make_shared<const Frame>(std::move(frame));
  if (kept->number <= settled_) settled_ = 0;
  frames_.insert_or_assign(frames_.end(), kept->number,
                           Entry{kept, twin, bytes.size(), weight_of(bytes), stamp});
  while (frames_.begin()->second.frame->deadline() < kept->capture) frames_.erase(frames_.begin());
}

void Placement::enter(Epoch epoch, RunId run, const Ledger::Picture& picture) {
  const Ledger::Entry* tip = feed_.entries().empty() ? nullptr : &feed_.entries().back();
  if (tip != nullptr && picture.number <= tip->number) {
    // It may have come late, from before the ledger was begun again.
    if (run != run_ || (epoch < epoch_ && picture.number < feed_.entries().front().number)) return;
  } else {
    // A source that has moved above another's numbers may be bringing the same pictures again.
    const bool goes_back = tip != nullptr && epoch > epoch_ && tip->id.stamp && picture.id.stamp &&
                           ts::ticks_between(*tip->id.stamp, *picture.id.stamp) <= 0;
    if (run != run_) match_ = {};
    if (run != run_ || goes_back) restart_ledger();
    epoch_ = epoch;
    run_ = run;
  }
  feed_.add(picture);
  has_changed_ = true;
}

void Placement::note_slate(FeedTime until) {
  if (until <= slate_until_) return;
  slate_until_ = until;
  // The newest frame tells a successor where to go on.
  while (frames_.size() > 1 && frames_.begin()->second.frame->capture <= until)
    frames_.erase(frames_.begin());
  std::erase_if(landmarks_, [until](const Landmark& any) { return any.capture <= until; });
  losses_.clear();
}

bool Placement::has_slate_after(FrameNumber number) const {
  const Ledger::Entry* picture = feed_.find(number);
  return slate_until_ && (picture == nullptr || capture_of(*picture) <= *slate_until_);
}

void Placement::restart_ledger() {
  feed_ = {};
  match_.pair.reset();
  landmarks_.clear();
  samples_.clear();
}

void Placement::forget_from(FrameNumber first) {
  frames_.erase(frames_.lower_bound(first), frames_.end());
  settled_ = 0;
  feed_.forget_from(first);
  if (match_.pair && match_.pair->feed >= first) match_.pair.reset();
  landmarks_.clear();
  losses_.clear();
  has_changed_ = true;
}

void Placement::forget() {
  slate_until_.reset();
  frames_.clear();
  settled_ = 0;
  match_ = {};
  restart_ledger();
}

void Placement::forget_for_slate() {
  if (!feed_.entries().empty()) std::swap(before_slate_, feed_);
  forget();
}

bool Placement::has_aired(Intake::Serial serial) const {
  const Intake::Piece& piece = intake_[serial];
  if (before_slate_.entries().empty() || !ts::Packet(piece.bytes).starts_unit()) return false;
  int copies = 0;
  LocalTime aired_at = kLongAgo;
  before_slate_.for_each_with(head_hash(ts::Packet(piece.bytes)), [&](const Ledger::Entry& entry) {
    ++copies;
    aired_at = entry.time;
  });
  // One that has aired twice is a loop's.
  return copies == 1 && aired_at > piece.capture - Ledger::kMostLag;
}

void Placement::follow_clock(FeedTime input_zero) {
  const Duration step = input_zero - zero_;
  if (std::chrono::abs(step) < kLeastClockStep) return;
  zero_ = input_zero;
  const Ledger before = std::exchange(feed_, {});
  for (Ledger::Picture picture : before.entries()) {
    picture.time -= step;
    feed_.add(picture);
  }
  match_.pair.reset();
  has_changed_ = true;
}

std::vector<Placement::Sighting> Placement::compare(LocalTime now, FeedTime input_zero,
                                                    bool at_once) {
  follow_clock(input_zero);
  if (!has_changed_ || (!at_once && !is_placed() && now < compared_at_ + kCompareInFullEvery))
    return {};
  has_changed_ = false;
  compared_at_ = now;
  losses_.clear();
  if (!match_.pair && std::ranges::any_of(samples_, std::bind_front(&Placement::contradicts, this)))
    match_.is_told_apart = true;
  if (!match_.pair && !feed_.entries().empty() && sound_.is_told_apart(feed_.entries().back().time))
    match_.is_told_apart = true;
  match_ = lockstep::match(feed_, input_, match_);
  if (!may_share_pictures(feed_, input_, match_)) {
    relation_ = Relation::kOther;
  } else if (match_.pair && (!is_placed() || has_another_encoder())) {
    relation_ = Relation::kUnknown;
  }
  if (!is_placed()) return {};

  const FrameNumber reached = match_.pair->feed;
  for (auto& [number, kept] : std::ranges::subrange(frames_.lower_bound(settled_), frames_.end())) {
    if (number > reached) break;
    if (const Ledger::Entry* twin = kept.twin ? nullptr : pair_up(number)) kept.twin = twin->number;
  }
  find_losses();
  std::vector<Sighting> found;
  for (; !landmarks_.empty() && landmarks_.front().number <= reached; landmarks_.pop_front()) {
    if (const Ledger::Entry* twin = pair_up(landmarks_.front().number))
      found.push_back({landmarks_.front(), twin->number, twin->time});
  }
  return found;
}

const Ledger::Entry* Placement::pair_up(FrameNumber number) {
  const Ledger::Entry* entry = feed_.find(number);
  const Ledger::Entry* twin = entry != nullptr ? find_twin(*entry) : nullptr;
  if (twin != nullptr) relation_ = match_.has_differed ? Relation::kUnknown : Relation::kSameBytes;
  return twin;
}

const Ledger::Entry* Placement::find_twin(const Ledger::Entry& entry) const {
  const PictureId& id = entry.id;
  const auto is_same = [&](const Ledger::Entry& own) {
    return own.id.bytes == id.bytes || (own.id.picture == id.picture && own.id.whole && id.whole);
  };
  const Match::Pair& pair = match_.pair.value();
  // Tables and padding recur, so they are found only by counting.
  const Ledger::Entry* twin = input_.find(pair.copy - (pair.feed - entry.number));
  if (twin != nullptr && is_same(*twin)) return twin;
  twin = nullptr;
  Duration least = Ledger::kMemory;
  input_.for_each_with(id.head, [&](const Ledger::Entry& own) {
    const Duration stray = std::chrono::abs(own.time - entry.time - pair.lag);
    if (own.number <= pair.copy && stray < least && is_same(own) &&
        (stray < kMostStray || !own.recurs))
      std::tie(twin, least) = std::pair(&own, stray);
  });
  return twin;
}

bool Placement::contradicts(const PictureSample& sample) const {
  const Ledger::Entries& own = input_.entries();
  // The oldest entry need not be a seam, once the ledger has let go of what came before it.
  for (auto at = own.rbegin(); own.rend() - at > 1 && !at->is_seam; ++at) {
    const Ledger::Entry& before = at[1];
    if (!at->id.is_stamped_video || !before.id.stamp) continue;
    const StreamTime past = stamps_apart(sample.stamp, low_stamp(*at->id.stamp));
    if (past < 0s) return false;
    if (past == 0s)
      return at->id.whole && static_cast<std::uint32_t>(at->id.picture) != sample.picture;
    if (stamps_apart(low_stamp(*before.id.stamp), sample.stamp) > 0s)
      return !at->follows_hole && at->id.whole && before.id.whole && before.step;
  }
  return false;
}

bool Placement::is_lag_known() const {
  const auto& own = input_.entries();
  return match_.pair && (match_.pair->lag > -kLongestUsualPause ||
                         std::none_of(input_.from(match_.pair->copy + 1), own.end(),
                                      std::mem_fn(&Ledger::Entry::is_seam)));
}

bool Placement::may_be_restamped(Duration patience) const {
  const Ledger::Entries& own = input_.entries();
  // Any second of what has aired holds a sample, or the feed's newest picture.
  if (own.empty() || own.back().time < own.front().time + std::min(kSampleEvery, patience))
    return true;
  std::vector<std::uint32_t> aired(samples_.size());
  std::ranges::transform(samples_, aired.begin(), content_of);
  if (const PictureId& newest = feed_.entries().back().id; newest.stamp)
    aired.push_back(content_of(sample_of(newest)));
  return std::ranges::any_of(own, [&](const Ledger::Entry& any) {
    return any.id.stamp && std::ranges::count(aired, content_of(sample_of(any.id))) > 0;
  });
}

bool Placement::has_next_picture() const {
  if (!is_placed() || match_.pair->feed < feed_.entries().back().number) return false;
  const Ledger::Entry* next = input_.find(match_.pair->copy + 1);
  return next != nullptr && !next->follows_loss;
}

std::optional<FeedTime> Placement::feeds_zero() const {
  return match_.pair ? std::optional(zero_ - match_.pair->lag) : std::nullopt;
}

const Placement::Entry* Placement::whole_before(FrameNumber number) const {
  for (auto place = frames_.lower_bound(number); place != frames_.begin();) {
    if (!(--place)->second.frame->traits.damaged) return &place->second;
  }
  return nullptr;
}

bool Placement::holds_more_between(Frames::const_iterator first,
                                   Frames::const_iterator last) const {
  const Intake::Serial begin = intake_.last_piece_of(*first->second.twin, first->second.bytes);
  const Intake::Serial end = *last->second.twin;
  if (end <= begin + 1 || !intake_.holds(begin)) return false;
  size_t ours = 0;
  bool are_ours_whole = true;
  bool do_ours_run_on = true;
  for (Intake::Serial serial = begin + 1; serial < end; ++serial) {
    if (intake_[serial].traits.damaged) return false;
    are_ours_whole &= !intake_[serial].traits.incomplete;
    do_ours_run_on &= !intake_[serial].traits.discontinuity;
    ours += weight_of(intake_[serial].bytes);
  }
  if (last->second.frame->traits.lost_before > 0) return true;
  size_t theirs = 0;
  FrameNumber next = first->first + 1;
  for (auto entry = std::next(first); entry != last; ++entry, ++next) {
    const Frame& frame = *entry->second.frame;
    if (frame.traits.damaged || (frame.traits.incomplete && are_ours_whole)) return true;
    theirs += entry->second.weight;
  }
  // A loss need not show in the stream, but it always leaves fewer bytes. So does
  // a stretch that our own input has brought twice.
  return next == last->first && theirs < ours && do_ours_run_on;
}

void Placement::find_losses() {
  auto previous = frames_.cend();
  bool is_settled = true;
  for (auto entry = frames_.lower_bound(settled_); entry != frames_.end(); ++entry) {
    const Frame& frame = *entry->second.frame;
    const std::optional<Intake::Serial> twin = entry->second.twin;
    is_settled = is_settled && twin && !frame.traits.damaged && entry->second.bytes > 0 &&
                 (previous == frames_.end() || previous->second.twin == *twin - 1);
    if (is_settled) settled_ = entry->first;
    if (!twin || frame.traits.damaged) continue;
    if (previous != frames_.end() && holds_more_between(previous, entry))
      losses_.emplace_back(previous->first, entry->first);
    // Our own frames may be what the other source has put right.
    previous = entry->second.bytes == 0 ? frames_.end() : entry;
  }
}

Placement::Frames::const_iterator Placement::before_loss(Epoch epoch, FeedTime due_after) const {
  for (const auto& [first, last] : losses_) {
    const auto after = frames_.find(last);
    if (after != frames_.end() && after->second.frame->epoch == epoch &&
        after->second.frame->deadline() > due_after)
      return frames_.find(first);
  }
  return frames_.end();
}

bool Placement::hides_loss_after(Frames::const_iterator place) const {
  while (++place != frames_.end()) {
    const FrameTraits& traits = place->second.frame->traits;
    if (traits.is_flawed() || traits.lost_before > 0) return false;
    if (place->second.twin) break;
  }
  return true;
}

std::optional<Landmark> Placement::landmark_before(FrameNumber end) const {
  for (auto entry = feed_.from(end); entry != feed_.entries().begin();) {
    const PictureId& id = (--entry)->id;
    if (!id.whole || !id.has_content) continue;
    return Landmark{.number = entry->number,
                    .capture = capture_of(*entry),
                    .head = id.head,
                    .picture = id.picture,
                    .bytes = id.bytes,
                    .stamp = id.stamp,
                    .keyframe = id.keyframe};
  }
  return std::nullopt;
}

std::vector<PictureSample> Placement::samples() const {
  std::vector<PictureSample> samples;
  if (feed_.entries().empty()) return samples;
  // The newest is the beacon's landmark.
  LocalTime taken = feed_.entries().back().time;
  for (const Ledger::Entry& entry : std::views::reverse(feed_.entries())) {
    if (entry.id.whole && entry.id.stamp && entry.time + kSampleEvery <= taken) {
      samples.push_back(sample_of(entry.id));
      taken = entry.time;
    }
    if (entry.is_seam || entry.time < feed_.entries().back().time - Ledger::kMostLag) break;
  }
  return samples;
}

}  // namespace lockstep
