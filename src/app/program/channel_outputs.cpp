#include "app/program/channel_outputs.h"

#include <fmt/core.h>

#include <algorithm>
#include <mutex>
#include <ranges>

#include "core/account/entry.h"
#include "core/base/message.h"
#include "core/base/utc_text.h"
#include "core/egress/near_cut.h"
#include "core/log/format.h"
#include "os/net/os_clock.h"

namespace lockstep {
namespace {

using enum Switcher::Verdict;

struct StoredLane {
  Duration shift{};
  ChannelNumbering::Leads leads;
  ChannelMarks::Leads marks;

  static auto fields(auto& self) { return std::tie(self.shift, self.leads, self.marks); }
};

using Stored = std::vector<StoredLane>;
/// One for each lane. They follow the lanes, where the last release does not look.
using StoredAnchors = std::vector<std::optional<ChannelNumbering::Anchor>>;

/// It passes from one release to the next, so it can only grow.
struct PassedLane {
  Duration shift{};
  Switcher::Position position;
  ChannelNumbering numbering;
  ChannelMarks::Leads marks;

  static auto fields(auto& self) {
    return std::tie(self.shift, self.position, self.numbering, self.marks);
  }
};

/// The words of more would not fit in a datagram.
constexpr size_t kMostLanesTold = 3;
/// A turn of the host's loop that takes longer has had a stall in it.
constexpr Duration kLongestTurn = 100ms;

Event receipt_for(const Turn& turn, const std::string& from, const Frame& frame, bool is_exact) {
  // An edge that starts in the middle of a turn has missed no cut.
  const bool is_late = !is_exact && !from.empty();
  const std::string occasion =
      turn.at == UtcTime{} ? "as its first feed" : "for the switch at " + utc_text(turn.at);
  return {
      is_late ? Severity::kWarning : Severity::kInfo,
      "switch",
      fmt::format("the channel {} {} at frame {}, {}{}", is_exact ? "cut to" : "joined", turn.feed,
                  frame.number, occasion, is_late ? "; other sites may have cut sooner" : ""),
      {{"feed", turn.feed},
       {"from", from},
       {"at", utc_text(turn.at)},
       {"epoch", frame.epoch},
       {"number", frame.number},
       {"captured", utc_text(frame.capture_utc)}}};
}

/// The record counts a frame as missed once every output that it knew of has dropped it. So a
/// taker's channel answers for the frames that it leaves to the feed's own stream too, and excuses
/// none of them.
OutputDeliveries refusing(const std::string& taker, std::vector<FrameFate> withheld) {
  for (FrameFate& fate : withheld) fate = {fate.frame};
  return {.output = std::string(kStandingBy),
          .frames = std::move(withheld),
          .site = taker,
          .turns = {{UtcTime::min(), UtcTime::max()}}};
}

}  // namespace

OutputState state_of(const OutputStatus& output) {
  if (output.has_receiver.value_or(true)) return OutputState::kOpen;
  return output.working ? OutputState::kNoReceiver : OutputState::kFailing;
}

void ChannelOutputs::set_outputs(const std::vector<StreamUrl>& outputs, ViewerServer* viewers,
                                 bool has_twin) {
  const std::scoped_lock lock(mutex_);
  has_twin_ = has_twin && (viewers != nullptr ||
                           std::ranges::count(outputs, Transport::kRtp, &StreamUrl::transport) > 0);
  if (viewers == nullptr) viewers_.reset();
  if (viewers != nullptr && !viewers_) viewers_.emplace(*viewers);
  // Viewers and the record go by the deadline itself.
  std::vector<Duration> shifts{0s};
  std::ranges::transform(outputs, std::back_inserter(shifts), &StreamUrl::shift);
  const std::map<Duration, ChannelLane> old = std::exchange(lanes_, {});
  for (const Duration shift : shifts) {
    const auto kept = old.contains(shift) ? old.find(shift) : old.begin();
    ChannelLane& lane = lanes_[shift] = kept != old.end() ? kept->second : ChannelLane{};
    lane.switcher.set_schedule(turns_);
  }
  take_over();
  outputs_.set(outputs);
  has_outputs_ = !outputs.empty();
}

// Later releases must spell it alike.
std::string ChannelOutputs::baton_name() const {
  return "channel's turn" + (taker_.empty() ? "" : " for " + taker_);
}

void ChannelOutputs::take_over() {
  using Passed = std::vector<PassedLane>;
  const Bytes state = Baton::from_predecessor(baton_name()).take();
  for (const PassedLane& passed : decode_body<Passed>(state).value_or(Passed{})) {
    const auto lane = lanes_.find(passed.shift);
    if (lane == lanes_.end()) continue;
    lane->second.switcher.resume(passed.position);
    lane->second.numbering = passed.numbering;
    lane->second.marks.recall(passed.marks);
    has_taken_over_ = true;
  }
}

bool ChannelOutputs::is_near_cut(UtcTime date, const LatencyOf& latency_of) const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(lanes_, [&](const auto& lane) {
    const auto held_for = [&](const std::string& feed) {
      const std::optional<Duration> latency = latency_of(feed, lane.first);
      return latency ? std::optional(*latency + lane.first) : std::nullopt;
    };
    return lockstep::is_near_cut(turns_, lane.second.switcher.turn(), date, held_for);
  });
}

void ChannelOutputs::set_batons(Baton::Maker make) {
  const std::scoped_lock lock(mutex_);
  next_baton_ = make(baton_name());
  outputs_.set_batons(make);
}

void ChannelOutputs::hand_over(
    const std::function<bool(const std::string& feed, Duration shift)>& has_more) {
  const std::scoped_lock lock(mutex_);
  // No cut lies among the frames that are left, so none of this will change.
  if (const Baton baton = std::exchange(next_baton_, {})) {
    std::vector<PassedLane> lanes;
    lanes.reserve(lanes_.size());
    for (const auto& [shift, lane] : lanes_)
      lanes.push_back({shift, lane.switcher.position(), lane.numbering, lane.marks.leads()});
    baton.pass(encode_body(lanes));
  }
  outputs_.hand_over(
      [&](Duration shift) { return has_more(lanes_.at(shift).switcher.turn().feed, shift); });
}

void ChannelOutputs::set_schedule(std::vector<Turn> turns) {
  if (turns == turns_) return;
  turns_ = std::move(turns);
  const std::scoped_lock lock(mutex_);
  for (auto& [shift, lane] : lanes_) lane.switcher.set_schedule(turns_);
}

void ChannelOutputs::set_freshness(const Freshness& freshness) {
  if (freshness == freshness_) return;
  const std::scoped_lock lock(mutex_);
  freshness_ = freshness;
}

std::vector<Duration> ChannelOutputs::shifts() const {
  const auto keys = std::views::keys(lanes_);
  return {keys.begin(), keys.end()};
}

bool ChannelOutputs::foresee(const std::string& feed, Duration shift, const Frame& frame) {
  const auto lane = lanes_.find(shift);
  if (lane == lanes_.end()) return false;
  const std::scoped_lock lock(mutex_);
  lane->second.switcher.foresee(feed, frame);
  return lane->second.switcher.needs_more_of(feed);
}

void ChannelOutputs::note_pause(const std::string& feed, Duration shift, LocalTime due) {
  if (feed == this->feed()) outputs_.expect_frame(shift, due);
}

void ChannelOutputs::note_stall(LocalTime now, const std::string& feed, Cause cause) {
  const std::scoped_lock lock(mutex_);
  if (viewers_) viewers_->note_stall(now, turns_, feed, cause);
}

bool ChannelOutputs::write(const std::string& feed, Release release) {
  const std::scoped_lock lock(mutex_);
  const auto lane = lanes_.find(release.shift);
  if (lane == lanes_.end()) return true;
  const bool is_known = freshness_.covers(*release.frame, release.due - release.shift);
  // After a stall each feed comes with all its frames at once, but a cut needs them in order.
  auto& backlog = backlogs_[release.shift];
  if (is_known &&
      (!backlog.empty() || (release.is_late && lane->second.switcher.may_cut_by(*release.frame)))) {
    lane->second.switcher.foresee(feed, *release.frame);
    const LocalTime due = release.due;
    backlog.emplace(due, std::pair(feed, std::move(release)));
  } else {
    judge(feed, std::move(release), is_known);
  }
  return is_known;
}

void ChannelOutputs::advance(LocalTime now) {
  const std::scoped_lock lock(mutex_);
  // Every feed has written all that was due by then.
  const LocalTime written = std::exchange(advanced_at_, now);
  const LocalTime until = now < written + kLongestTurn ? kNever : written;
  for (auto& [shift, backlog] : backlogs_) {
    for (; !backlog.empty() && backlog.begin()->first <= until; backlog.erase(backlog.begin())) {
      auto& [feed, release] = backlog.begin()->second;
      release.is_late |= local_now() > release.latest;
      judge(feed, std::move(release), true);
    }
  }
  if (viewers_ && written != kLongAgo) viewers_->tick(written, turns_);
}

// A twin's numbers run on from those that this host sent, so there is no need to go round to them.
void ChannelOutputs::keep_to_twins_count(Duration shift, const ChannelLane& lane,
                                         const Frame& frame) {
  std::vector<ReceiverNote> notes;
  for (ReceiverNote& note : std::exchange(recalled_, {})) {
    if (note.count) note.count->timeline = frame.timeline;
    (note.url.shift() == shift ? notes : recalled_).push_back(std::move(note));
  }
  const ChannelNumbering::Leads leads = lane.numbering.leads();
  const bool has_run_on = static_cast<std::uint16_t>(leads.whole) != 0;
  if (has_run_on && !leads.may_differ_from_twin && !twins_.heard().numbers.empty())
    outputs_.recall(notes);
}

ChannelLane::Outcome ChannelOutputs::offer(ChannelLane& lane, const std::string& feed,
                                           Release& release) {
  if (taker_.empty()) {
    return lane.offer(feed, *release.frame, release.due, has_twin_ ? &twins_ : nullptr,
                      viewers_ && release.shift == 0s);
  }
  release.sites = {taker_};
  // SRT needs no numbers, which would cost a copy of each frame for each taker.
  return {lane.switcher.choose(feed, *release.frame)};
}

void ChannelOutputs::judge(const std::string& feed, Release release, bool is_known) {
  const auto lane = lanes_.find(release.shift);
  if (lane == lanes_.end()) return;
  const Switcher& switcher = lane->second.switcher;
  const FramePtr frame = release.frame;
  const std::string from = switcher.turn().feed;
  auto [choice, numbered, marked] =
      is_known ? offer(lane->second, feed, release) : ChannelLane::Outcome{{kUnsure}};
  if (choice.passes()) {
    release.lacks_numbers = !numbered;
    if (numbered && !recalled_.empty()) keep_to_twins_count(release.shift, lane->second, *numbered);
    if (numbered) release.frame = std::make_shared<Frame>(*std::move(numbered));
    outputs_.write(release);
    if (viewers_ && marked) {
      const bool is_given =
          viewers_->publish(feed, std::make_shared<Frame>(*std::move(marked)), release.due);
      note_delivery(unread_[feed].viewed, *frame, is_given);
    }
    given_.push_front({feed, frame->number, frame->capture});
    if (given_.size() > kMaxUnreadDeliveries) given_.pop_back();
    carried_ = feed;
    given_at_ = release.due;
    if (release.shift == 0s) aired_until_ = release.due + (2 * frame->traits.span) + kOutputWindow;
  }
  if (!choice.passes() && feed == carried_ && !has_turn(feed, frame->capture_utc)) carried_.clear();
  if (!choice.passes() && release.shift == 0s)
    note_delivery(unread_[feed].withheld, *frame, choice.may_only_wait, /*is_late=*/false,
                  /*is_unknown=*/choice.may_only_wait && !choice.only_waits);
  if (!is_known && viewers_ && release.shift == 0s)
    viewers_->note_stall(release.due, turns_, feed, Cause::kCutOff);
  // The earliest lane has the least time for repair, so it is the likeliest to miss a cut.
  if (choice.passes() && choice.verdict != kGoesOn && lane == lanes_.begin()) {
    receipts_.emplace_back(feed,
                           receipt_for(switcher.turn(), from, *frame, choice.verdict != kJoins));
  }
}

ViewerFeedStatus ChannelOutputs::viewers_of(const std::string& feed) const {
  const std::scoped_lock lock(mutex_);
  return viewers_ && viewers_->feed() == feed ? viewers_->status() : ViewerFeedStatus{};
}

bool ChannelOutputs::lacks_playlist() const {
  const std::scoped_lock lock(mutex_);
  return viewers_ && !viewers_->status().has_playlist;
}

std::string ChannelOutputs::feed() const {
  const std::scoped_lock lock(mutex_);
  return local_now() < given_at_ + 1s ? given_.front().feed : "";
}

void ChannelOutputs::share_out_deliveries() {
  for (const OutputDeliveries& output : outputs_.take_deliveries()) {
    const auto share_of = [&](const std::string& feed) -> OutputDeliveries& {
      const OutputDeliveries none{.output = output.output,
                                  .is_closing = true,
                                  .site = taker_,
                                  .late_frame = output.late_frame,
                                  .is_of_channel = true};
      return unread_[feed].by_output.try_emplace(output.output, none).first->second;
    };
    for (const FrameFate& fate : output.frames) {
      const auto given = std::ranges::find_if(given_, [&](const Given& one) {
        return one.number == fate.frame.number && one.capture == fate.frame.capture;
      });
      if (given != given_.end()) share_of(given->feed).frames.push_back(fate);
    }
    if (!output.frames.empty()) last_told_[output.output] = output.frames.back().frame.number;
    if (output.handed_over && !given_.empty() &&
        last_told_[output.output] != given_.front().number) {
      const auto given = std::ranges::find(given_, *output.handed_over, &Given::number);
      if (given != given_.end()) share_of(given->feed).handed_over = output.handed_over;
    }
    if (carried_.empty()) continue;
    OutputDeliveries& carried = share_of(carried_);
    carried.is_closing = output.is_closing;
    if (!taker_.empty()) carried.last_mile = output.last_mile;
  }
}

OutputDeliveries ChannelOutputs::standing_by(const std::string& feed,
                                             std::vector<FrameFate> withheld) const {
  OutputDeliveries own{
      .output = std::string(kStandingBy), .frames = std::move(withheld), .site = taker_};
  own.has_other_feed = local_now() < aired_until_ && lanes_.at(0s).switcher.turn().feed != feed;
  own.turns = turns_of(feed);
  return own;
}

std::vector<std::pair<UtcTime, UtcTime>> ChannelOutputs::turns_of(const std::string& feed) const {
  std::vector<std::pair<UtcTime, UtcTime>> own;
  for (auto turn = turns_.begin(); turn != turns_.end(); ++turn) {
    const UtcTime next = std::next(turn) != turns_.end() ? std::next(turn)->at : turn->until;
    if (turn->feed == feed) own.emplace_back(turn->at, std::min(turn->until, next));
  }
  return own;
}

bool ChannelOutputs::has_turn(const std::string& feed, UtcTime captured) const {
  return std::ranges::any_of(turns_of(feed), [captured](const auto& turn) {
    return turn.first <= captured && captured < turn.second;
  });
}

void ChannelOutputs::take_deliveries(const std::string& feed, std::vector<OutputDeliveries>& all) {
  const std::scoped_lock lock(mutex_);
  share_out_deliveries();
  Unread unread = std::exchange(unread_[feed], {});
  const bool is_watched = viewers_ && viewers_->is_watched(local_now());
  const bool is_carried = !unread.by_output.empty() || carried_ == feed;
  const bool has_own_output = std::ranges::any_of(
      all, [this](const OutputDeliveries& one) { return one.site == taker_ && !one.is_unwatched; });
  // A feed that only waits for its turn has no decoder to be dark. A taker's is not the site's.
  const bool waits = !has_own_output && (has_outputs_ || is_watched);
  if (!unread.withheld.empty() || !is_carried) {
    if (waits) {
      all.push_back(standing_by(feed, std::move(unread.withheld)));
    } else if (!taker_.empty() && has_outputs_) {
      all.push_back(refusing(taker_, std::move(unread.withheld)));
    }
  }
  for (auto& [name, output] : unread.by_output) all.push_back(std::move(output));
  if (is_watched && (!unread.viewed.empty() || is_carried))
    all.push_back(
        {.output = "channel viewers", .frames = std::move(unread.viewed), .is_of_channel = true});
}

std::vector<std::pair<std::string, Event>> ChannelOutputs::take_receipts() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(receipts_, {});
}

std::optional<std::string> ChannelOutputs::trouble() const {
  return has_twin_ ? twins_.trouble() : std::nullopt;
}

std::optional<Bytes> ChannelOutputs::talk_to_twins(LocalTime now,
                                                   const std::map<std::string, Bytes>& notes) {
  if (!has_twin_ || (notes.empty() && !twins_.is_time_to_speak(now))) return std::nullopt;
  const std::scoped_lock lock(mutex_);
  for (const auto& [twin, note] : notes) twins_.hear(now, twin, note);
  if (!twins_.is_time_to_speak(now)) return std::nullopt;
  ChannelWords words;
  const ChannelLane& at_deadline = lanes_.at(0s);
  at_deadline.tell(now, words);
  for (const auto& [shift, lane] : lanes_) {
    if (shift != 0s && words.numbers.size() < kMostLanesTold) lane.tell(now, words);
  }
  return twins_.speak(now, words, at_deadline.has_frames(now));
}

ChannelOutputs::Memory ChannelOutputs::memory() const {
  const std::scoped_lock lock(mutex_);
  Stored lanes;
  StoredAnchors anchors;
  for (const auto& [shift, lane] : lanes_) {
    lanes.push_back({shift, lane.numbering.leads(), lane.marks.leads()});
    anchors.push_back(lane.numbering.anchor());
  }
  return {outputs_.notes(), outputs_.names(), lanes.empty() ? Bytes{} : pack(lanes, anchors)};
}

void ChannelOutputs::recall(Memory memory) {
  // Counts of two turns cannot be compared, so after a missed cut any number may be a step back.
  for (ReceiverNote& note : memory.notes) {
    if (note.count) note.count->datagrams = INT64_MAX;
  }
  const std::scoped_lock lock(mutex_);
  outputs_.recall(memory.notes);
  recalled_ = memory.notes;
  std::erase_if(recalled_, [](const ReceiverNote& note) {
    return !note.feed.empty() || note.url.datagram_bytes != kRtpPayloadBytes;
  });
  outputs_.recall_names(memory.names);
  LogUnpacker unpacker(memory.leads);
  Stored stored;
  unpacker.get(stored);
  if (!unpacker.ok()) return;
  StoredAnchors anchors;
  unpacker.get(anchors);
  if (!unpacker.ok()) anchors.clear();
  anchors.resize(stored.size());
  if (stored.empty() || has_taken_over_) return;
  for (auto& [shift, lane] : lanes_) {
    const auto own = std::ranges::find(stored, shift, &StoredLane::shift);
    const size_t former = own != stored.end() ? own - stored.begin() : 0;
    lane.numbering.recall(stored[former].leads, anchors[former]);
    lane.marks.recall(stored[former].marks);
  }
}

}  // namespace lockstep
