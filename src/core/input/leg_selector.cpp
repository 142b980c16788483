#include "core/input/leg_selector.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace lockstep::io {
namespace {

constexpr Duration kSilence = LegMerge::kSilence;
constexpr Duration kLongestSlide = 3s;
/// A leg must have worked for so long before it takes over from one that works too.
constexpr Duration kSteadyFor = 2s;
/// Such a cut waits this long for the picture on air to end.
constexpr Duration kLongestPicture = 250ms;
/// By ETSI TR 101 290.
constexpr Duration kTablesEvery = 500ms;
/// How long a leg's bytes wait.
constexpr Duration kKeptFor = 1s;
constexpr size_t kMostWaitingBytes = size_t{64} << 20U;
/// By then the framer has seen enough of a sender's tables to believe their counters.
constexpr Duration kLearntIn = 1s;

/// Leaves the datagram's bytes before that position, and returns the rest.
Datagram split(Datagram& datagram, std::uint64_t position) {
  position = std::max(position, datagram.position);
  Datagram rest = datagram;
  Bytes& bytes = rest.chunk.bytes;
  bytes.erase(bytes.begin(), bytes.begin() + static_cast<std::ptrdiff_t>(position - rest.position));
  datagram.chunk.bytes.resize(position - datagram.position);
  rest.position = position;
  rest.chunk.lost = rest.chunk.skipped_frames = 0;
  rest.hash = rest.shown_loss = 0;
  return rest;
}

/// Sound has no codec, and no keyframes to wait for.
void describe_first(const LegPicture& picture, std::optional<ts::VideoCodec> codec,
                    InputSender& sender) {
  sender.codec = codec.value_or(ts::VideoCodec::kOther);
  if (codec && picture.is_keyframe) sender.keyframe_pid = picture.pid;
}

}  // namespace

LegSelector::Leg& LegSelector::open(bool replaces_closed) {
  const bool is_vacant =
      handed_over_at_ != kLongAgo && std::ranges::none_of(legs_, [this](const Leg& any) {
        return !any.is_closed_ && is_on_air(any);
      });
  Leg& leg = legs_.emplace_back(merge_.open(), ++opened_);
  // Like a new sender on that port, it need not wait for a keyframe.
  leg.is_heir_ = replaces_closed && is_vacant;
  if (leg.is_heir_) leg.lane_.aired_at = picture_time_;
  return leg;
}

void LegSelector::close(Leg& leg) {
  leg.is_closed_ = true;
  leg.rank.reset();
  leg.lane_.works_until = kLongAgo;
  forget_closed();
}

void LegSelector::forget_closed() {
  legs_.remove_if([this](const Leg& leg) {
    if (!leg.is_closed_ || !leg.lane_.ready.empty()) return false;
    for (const Leg** any : {&leader_, &open_leg_, &cut_to_}) {
      if (*any == &leg) *any = nullptr;
    }
    merge_.close(leg.lane_);
    return true;
  });
}

void LegSelector::note_freeze(LocalTime began, LocalTime now) {
  for (Leg& leg : legs_) {
    if (leg.lane_.works_until <= began) continue;
    leg.lane_.works_until += now - began;
    leg.heard_ += now - began;
  }
}

void LegSelector::set_slack(Duration slack) {
  slack_ = slack;
  merge_.set_slack(slack);
}

Duration LegSelector::silence_of(const Leg& leg) {
  return std::clamp(leg.pictures_.period() * 3 / 2, kSilence, kLongestSlide);
}

void LegSelector::add(LocalTime now, Leg& leg, Chunk chunk) {
  if (chunk.bytes.empty()) return;
  LegMerge::Lane& lane = leg.lane_;
  // Junk must not keep a working leg waiting.
  if (legs_.size() == 1 || chunk.bytes[0] == ts::kSyncByte ||
      ts::could_be_transport_stream(chunk.bytes)) {
    if (now > leg.heard_ + silence_of(leg)) leg.heard_since_ = chunk.arrived;
    leg.heard_ = now;
    lane.works_until = now + silence_of(leg);
  }
  merge_.add(lane, leg.pictures_.add(now, std::move(chunk), legs_.size() > 1));
  while (!lane.waiting.empty() &&
         (lane.waiting_bytes > kMostWaitingBytes || lane.waiting.front().added < now - kKeptFor))
    LegMerge::drop_first_waiting(lane);
}

bool LegSelector::is_on_air(const Leg& leg) const { return merge_.is_level(leg.lane_); }

bool LegSelector::is_behind(const Leg& leg) const {
  const PictureHistory& history = leg.pictures_.history();
  return !is_on_air(leg) && !leg.is_slate && !history.empty() && aired_.has(history.back());
}

bool LegSelector::is_fallback(const Leg& leg) const {
  return handed_over_at_ != kLongAgo && !is_on_air(leg) &&
         leg.heard_ > std::max(leg.heard_since_, leg.lane_.aired_at) + kKeptFor;
}

std::vector<LegSelector::Leg*> LegSelector::by_rank() {
  std::vector<Leg*> all;
  for (Leg& leg : legs_) all.push_back(&leg);
  std::ranges::stable_sort(all, {}, [](const Leg* leg) { return leg->rank.value_or(SIZE_MAX); });
  return all;
}

void LegSelector::advance(LocalTime now, InputSink& sink) {
  borrowed_until_ = sink.borrowed_until(now);
  if (now > picture_time_ + kLongestPicture && merge_.works(now)) {
    if (const std::optional<Start> next = preferred(now)) lead_with(*next->leg, next->picture);
  }
  for (bool has_passed_on = true; std::exchange(has_passed_on, false);) {
    if (!merge_.works(now)) replace_silent(now);
    while (const LegMerge::Lane* lane = merge_.next(now)) {
      pass_on(now, *std::ranges::find(legs_, lane, [](const Leg& leg) { return &leg.lane_; }),
              sink);
      has_passed_on = true;
    }
  }
  forget_closed();
  // Neither a slower copy's lag nor a wait for it is a silence of the encoder.
  if (const Duration lag = merge_.longest_lag(now); lag > 0s)
    sink.expect_more(handed_over_at_ + lag);
  if (merge_.next_wake() != kNever) sink.expect_more(merge_.next_wake());
}

void LegSelector::replace_silent(LocalTime now) {
  merge_.regroup();
  if (merge_.works(now)) return;
  if (std::ranges::all_of(legs_, [](const Leg& leg) { return leg.lane_.waiting.empty(); })) return;
  if (handed_over_at_ == kLongAgo) return begin(now);
  if (const std::optional<Start> next = preferred(now)) return lead_with(*next->leg, next->picture);

  std::vector<Leg*> legs = by_rank();
  const bool has_failed =
      now >= borrowed_until_ + kSilence && std::ranges::none_of(legs, [&](const Leg* leg) {
        return is_on_air(*leg) && now < handed_over_at_ + silence_of(*leg);
      });
  std::erase_if(legs, [](const Leg* leg) { return leg->lane_.waiting.empty(); });
  if (std::ranges::any_of(legs, [this](Leg* leg) { return go_on_with_same_sender(*leg); })) return;
  std::ranges::stable_partition(legs, [this](const Leg* leg) { return is_on_air(*leg); });
  for (Leg* leg : legs) {
    // A fallback that stops with the others has nothing to add.
    if (!is_on_air(*leg) && (!has_failed || leg->heard_ < handed_over_at_ + kSilence)) continue;
    if (const LegPicture* picture = first_start(now, *leg)) return lead_with(*leg, picture);
    if (go_on_without_pictures(now, *leg)) return;
  }
}

// No picture waits for a keyframe here, since the source may be going on from another's frames.
void LegSelector::begin(LocalTime now) {
  for (Leg* leg : by_rank()) {
    if (leg->lane_.waiting.empty()) continue;
    const bool is_first_choice = leg->rank == 0 && !leg->pictures_.history().empty();
    // The legs that are listed before it get their time to be heard.
    if (legs_.size() > 1 && !leg->inherited_shift && !is_first_choice &&
        now < leg->lane_.waiting.front().added + kSilence)
      continue;
    for (Leg& other : legs_) {
      if (LegMerge::is_quicker_copy(other.lane_, leg->lane_)) leg = &other;
    }
    return lead_with(*leg, nullptr);
  }
}

// Nothing has gone on air since its last datagram, so there is nothing to ask.
bool LegSelector::go_on_with_same_sender(Leg& leg) {
  const Chunk& first = leg.lane_.waiting.front().chunk;
  if (!merge_.waits_with_next(leg.lane_) || first.join == Join::kNewSender) return false;
  largest_datagram_ = std::max(largest_datagram_, first.bytes.size());
  const size_t datagrams = first.lost + (first.join == Join::kRenumbered ? 1 : 0);
  handover_ = {.lost_bytes = first.join == Join::kAfterLoss ? InputSink::kUnknownLoss
                                                            : datagrams * largest_datagram_};
  merge_.go_on_with(leg.lane_);
  return true;
}

// Nothing places such a leg, so another than the one on air waits until it cannot be behind.
bool LegSelector::go_on_without_pictures(LocalTime now, Leg& leg) {
  if (leg.pictures_.has_pictures(leg.heard_)) return false;
  const std::deque<Datagram>& waiting = leg.lane_.waiting;
  const auto newest = std::views::reverse(waiting);
  const auto opening = std::ranges::find(newest, Join::kNewSender,
                                         [](const Datagram& any) { return any.chunk.join; });
  const bool has_opening = opening != newest.end();
  const Datagram& start = has_opening ? *opening : waiting.back();
  // What came within that wait may be behind, however long it has lain here since.
  if (!(has_opening && is_on_air(leg)) && start.added < handed_over_at_ + kMostLegLag) return false;
  if (has_opening && now < opening->added + kSilence) return false;
  const std::int64_t first = start.count;
  while (waiting.front().count < first) LegMerge::drop_first_waiting(leg.lane_);
  lead_with(leg, nullptr);
  return true;
}

std::optional<LegSelector::Start> LegSelector::preferred(LocalTime now) {
  if (legs_.size() == 1) return std::nullopt;
  const bool is_dropped =
      std::ranges::none_of(legs_, [this](const Leg& leg) { return leg.rank && is_on_air(leg); });
  for (Leg* leg : by_rank()) {
    if (!leg->rank || now >= leg->lane_.works_until) continue;
    if (is_on_air(*leg)) break;
    // A copy that has lost its place in the merge finds it again well within either time.
    const LocalTime since = std::max(leg->heard_since_, leg->lane_.aired_at);
    if (leg->lane_.waiting.empty() || now < since + (is_dropped ? kSilence : kSteadyFor)) continue;
    if (now < leap_ends_at_ && !is_dropped && leg->pictures_.opened_at() < led_since_) continue;
    // Otherwise it is the leg on air that has failed, and the order of the list decides later.
    const bool is_before_working = std::ranges::any_of(
        legs_, [&](const Leg& other) { return is_on_air(other) && now < other.lane_.works_until; });
    if (!is_before_working) break;
    if (const LegPicture* picture = first_start(now, *leg)) return Start{leg, picture};
  }
  return std::nullopt;
}

const LegPicture* LegSelector::first_start(LocalTime now, Leg& leg) {
  complete_last();
  const PictureHistory& history = leg.pictures_.history();
  // A keyframe that has waited for longer would not reach the edges in time.
  const Duration oldest = std::clamp(slack_, kSilence + 50ms, 2 * kSilence);
  const auto is_fit_for_cut = [&](const LegPicture& picture) {
    return (picture.is_keyframe || !leg.pictures_.shows_keyframes(now)) &&
           picture.arrived > std::max(picture_time_, borrowed_until_) &&
           picture.added >= now - oldest;
  };
  const auto first = std::ranges::lower_bound(history, leg.lane_.waiting.front().position, {},
                                              &LegPicture::position);
  for (const LegPicture& picture : std::ranges::subrange(first, history.end())) {
    if (picture.number < leg.first_unrefused_ || !(is_on_air(leg) || is_fit_for_cut(picture)))
      continue;
    if (leg.is_slate || (leg.has_one_writer && is_on_air(leg))) return &picture;
    if (!leg.pictures_.has_tables() && now < leg.pictures_.sender_since() + kTablesEvery)
      return nullptr;
    if (picture.pid != leg.pictures_.pid()) continue;
    // Only all of its bytes can show whether a new sender's first picture has aired.
    if (picture.opening && &picture == &history.back() && !aired_.is_empty() &&
        now < picture.added + LegMerge::kPatience)
      return nullptr;
    if (may_air(leg, picture)) return &picture;
    leg.first_unrefused_ = picture.number + 1;
  }
  return nullptr;
}

bool LegSelector::may_air(const Leg& leg, const LegPicture& picture) const {
  const PictureHistory& history = leg.pictures_.history();
  if (is_on_air(leg)) {
    return aired_.opens_round(history, picture) || aired_.is_in_next_round(picture) ||
           aired_.is_new(history, picture);
  }
  return aired_.is_of_own_loop(picture) ||
         (aired_.is_new(history, picture) &&
          !aired_.may_be_behind(history, picture, leg.heard_since_));
}

bool LegSelector::skip_to(Leg& leg, const LegPicture& picture) {
  std::deque<Datagram>& waiting = leg.lane_.waiting;
  // The tables that a sender opens with are kept. But sound from before its tables may have aired.
  const bool keeps_opening = picture.opening >= waiting.front().count &&
                             (picture.opens_stream || (is_on_air(leg) && leg.pictures_.codec()));
  while (keeps_opening ? waiting.front().count < picture.opening
                       : waiting.size() > 1 && waiting[1].position <= picture.position)
    LegMerge::drop_first_waiting(leg.lane_);
  if (keeps_opening) return true;
  if (picture.position > waiting.front().position)
    waiting.front() = split(waiting.front(), picture.position);
  for (Datagram& datagram : waiting)
    std::erase_if(datagram.starts, [&](std::uint64_t start) { return start < picture.number; });
  return false;
}

void LegSelector::lead_with(Leg& leg, const LegPicture* picture) {
  complete_last();
  const bool is_first = handed_over_at_ == kLongAgo;
  const bool is_same_leg = is_first || is_on_air(leg);
  merge_.untie_all();
  // A pipe's count of what it has skipped holds even if the datagram that bears it is dropped.
  size_t skipped = 0;
  for (const Datagram& datagram : leg.lane_.waiting) {
    if (picture != nullptr ? datagram.position > picture->position
                           : &datagram != &leg.lane_.waiting.front())
      break;
    skipped += datagram.chunk.skipped_frames;
  }
  const bool has_opening = picture != nullptr
                               ? skip_to(leg, *picture)
                               : leg.lane_.waiting.front().chunk.join == Join::kNewSender;
  const Datagram& first = leg.lane_.waiting.front();
  const bool is_own_sender =
      !std::exchange(leg.is_heir_, false) && is_same_leg && has_opening && !first.chunk.was_ignored;
  handover_ = {.sender = InputSender{.under_way = !has_opening || first.chunk.under_way,
                                     .may_hide_loss = first.chunk.may_hide_loss,
                                     .skipped_frames = is_same_leg || has_opening ? skipped : 0,
                                     .slack = slack_,
                                     .is_slate = leg.is_slate,
                                     .is_pipe = leg.has_one_writer,
                                     .is_connected = first.chunk.is_connected,
                                     .is_cut = !is_first && !is_own_sender}};
  if (picture != nullptr) describe_first(*picture, leg.pictures_.codec(), *handover_->sender);
  if (!is_same_leg) cut_to_ = &leg;
  leader_ = &leg;
  led_from_ = first.position;
  led_since_ = first.chunk.arrived;

  if (!leg.is_slate) handover_->sender->skipped_frames += place(leg, picture);
  if (picture != nullptr) leg.cleared_ = picture->number;
  const bool opens_stream =
      has_opening &&
      (picture != nullptr ? picture->opens_stream : is_first && !first.chunk.under_way);
  // The keyframe may have begun while the last picture on air was still arriving.
  const Duration overlap = !is_same_leg && last_time_ > led_since_ ? last_time_ - led_since_ : 0s;
  // Neither an encoder's restart nor a loss changes a leg's way.
  const bool has_same_way = opens_stream || leg.pictures_.sender_since() < handed_over_at_;
  if (is_first || !is_same_leg || !has_same_way)
    merge_.begin_times(leg.lane_, std::exchange(leg.inherited_shift, std::nullopt)
                                      .value_or(std::min(overlap, LegMerge::kPatience)));
  merge_.start_with(leg.lane_, /*may_lack_start=*/opens_stream && !leg.is_slate);
}

size_t LegSelector::place(const Leg& leg, const LegPicture* picture) {
  const AiredPictures::Approach approach = picture != nullptr
                                               ? aired_.approach(leg.pictures_.history(), *picture)
                                               : AiredPictures::Approach{};
  // A leg that is ahead would have been placed, had it been heard for long or from its start.
  const bool is_known =
      leg.heard_since_ <= led_since_ - kMostLegLag || leg.pictures_.opened_at() >= leg.heard_since_;
  aired_.note_break(
      approach.place ? *approach.place : aired_.new_place(is_known && !approach.has_likeness),
      approach.is_same_run);
  if (!approach.place && !is_known) leap_ends_at_ = led_since_ + kMostLegLag;
  // A slate has stood in for those frames, and sound is not cut into frames at each piece.
  return shows_slate_ || !leg.pictures_.codec() ? 0 : approach.skipped;
}

// What a sender brings next with no break in it always passes, so loops and restarts need no rule.
bool LegSelector::has_passed(const Leg& leg, const LegPicture& picture) const {
  if (leg.is_slate || leg.cleared_ >= picture.number) return false;
  if (picture.opening)
    return !leg.has_one_writer && !aired_.is_new(leg.pictures_.history(), picture);
  // One program may go back while the others go on, and the frame holds them all.
  return !leg.pictures_.has_several_programs() && aired_.goes_back(picture);
}

// The framer learns each sender's counters afresh, but the leg has followed them all along.
void LegSelector::note_early_loss(const Leg& leg, const Datagram& datagram) {
  const bool has_lost = datagram.shown_loss > handover_.value_or(Handover{}).lost_bytes;
  if (&leg == leader_ && has_lost && datagram.loss_after >= led_from_ &&
      datagram.chunk.arrived < led_since_ + kLearntIn && !(handover_ && handover_->sender))
    handover_ = {.lost_bytes = datagram.shown_loss};
}

void LegSelector::pass_on(LocalTime now, Leg& leg, InputSink& sink) {
  Datagram datagram = merge_.take(leg.lane_);
  note_early_loss(leg, datagram);
  // What a copy has supplied, the leader's counters would show as lost.
  if (&leg != leader_) leader_ = nullptr;
  for (const std::uint64_t number : datagram.starts) {
    const LegPicture* const picture = leg.pictures_.find(number);
    if (picture == nullptr) continue;
    complete_last();
    const bool goes_back = has_passed(leg, *picture);
    const std::optional<Start> next = goes_back || handover_ ? std::nullopt : preferred(now);
    if (!goes_back && !next) {
      admit(leg, *picture, datagram.chunk.arrived);
      continue;
    }
    Datagram rest = split(datagram, picture->position);
    std::erase_if(rest.starts, [number](std::uint64_t start) { return start < number; });
    hand_over(now, datagram.chunk, sink);
    // If the counter runs on into the old picture, the open one has taken in another's tail.
    if (goes_back && !picture->follows_loss && !picture->opening)
      sink.handle_restart(now, {.may_hide_loss = rest.chunk.may_hide_loss, .spoils_picture = true});
    merge_.put_back(leg.lane_, std::move(rest));
    if (next) lead_with(*next->leg, next->picture);
    return;
  }
  hand_over(now, datagram.chunk, sink);
}

void LegSelector::admit(const Leg& leg, const LegPicture& picture, LocalTime arrived) {
  picture_time_ = arrived;
  shows_slate_ = leg.is_slate;
  // Nothing can lie before an encoder's first picture, and nothing is a copy of a slate.
  if (picture.opens_stream || leg.is_slate) leap_ends_at_ = kLongAgo;
  if (leg.is_slate) return;
  aired_.add(picture, arrived);
  open_leg_ = &leg;
  open_number_ = picture.number;
}

void LegSelector::complete_last() {
  const LegPicture* const last =
      open_leg_ != nullptr ? open_leg_->pictures_.find(open_number_) : nullptr;
  if (last != nullptr) aired_.complete_last(last->name.whole);
}

void LegSelector::hand_over(LocalTime now, const Chunk& chunk, InputSink& sink) {
  const Handover handover = std::exchange(handover_, std::nullopt).value_or(Handover{});
  if (handover.sender) {
    largest_datagram_ = 0;
    sink.handle_restart(now, *handover.sender);
    may_hide_loss_ = handover.sender->may_hide_loss;
  }
  if (chunk.may_hide_loss && !std::exchange(may_hide_loss_, true)) sink.expect_hidden_loss();
  largest_datagram_ = std::max({largest_datagram_, chunk.bytes.size(), 7 * ts::kPacketBytes});
  const size_t lost_bytes = handover.lost_bytes + (chunk.lost * largest_datagram_);
  if (lost_bytes > 0) sink.handle_loss(now, std::min(lost_bytes, InputSink::kUnknownLoss));
  if (chunk.bytes.empty()) return;
  sink.handle_bytes(now, chunk.arrived, chunk.bytes, chunk.doubt);
  handed_over_at_ = now;
  last_time_ = chunk.arrived;
}

}  // namespace lockstep::io
