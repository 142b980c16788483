#include "core/channel/lane.h"

namespace lockstep {
namespace {

using enum Switcher::Verdict;

constexpr Duration kIdleAfter = 250ms;
/// The switcher leaves kSameMoment between two feeds, which covers dates that are so far apart.
constexpr Duration kDatesAgreeWithin = 6ms;
/// A date that is further off is wrong, and will be corrected.
constexpr Duration kMostDateLead = 5s;

ChannelMarks::Step step_of(Switcher::Choice choice, const TwinTalk* twins) {
  using enum ChannelMarks::Step;
  if (twins != nullptr && choice.joins_twins()) {
    // Twins that hear each other need no leap, which would cost their viewers a segment.
    if (choice.verdict == kRenews && !twins->heard().numbers.empty()) return kGoOn;
    if (choice.verdict != kJoins) return choice.is_late ? kJoinAfresh : kCountAfresh;
    // A twin that says nothing may be of a release which runs on here.
    if (!twins->heard().numbers.empty()) return kJoinAfresh;
  }
  if (choice.verdict == kJoins) return kJoin;
  return choice.verdict == kGoesOn || choice.verdict == kRenews ? kGoOn : kCut;
}

}  // namespace

// Frames leave by their own feeds' clocks. If the next feed's dates are ahead, its keyframe leaves
// before frames that are dated sooner, and twins could stop on different ones. So they agree
// beforehand on how far ahead it is.
void ChannelLane::agree_on_dates(std::span<const DateLead> twins, bool may_answer) {
  const Turn* next = switcher.next_turn();
  if (next == nullptr) return;
  if (!own_lead_.turn.is(*next)) {
    own_lead_ = {*next};
    twins_lead_.reset();
  }
  const auto from = date_offsets_.find(switcher.turn().feed);
  const auto to = date_offsets_.find(next->feed);
  if (from != date_offsets_.end() && to != date_offsets_.end()) {
    Duration lead = to->second - from->second;
    if (lead < 0s || lead > kMostDateLead) lead = 0s;
    if (abs(lead - own_lead_.lead) > kDatesAgreeWithin) own_lead_.lead = lead;
  }
  std::optional<Duration> most;
  for (const auto& [turn, lead] : twins) {
    if (turn.is(*next) && lead <= kMostDateLead) most = std::max(most.value_or(0s), lead);
  }
  if (most) twins_lead_ = most;
  const Duration agreed = std::max(own_lead_.lead, twins_lead_.value_or(0s));
  switcher.set_date_lead(*next, twins_lead_ || may_answer ? agreed : 0s);
}

ChannelLane::Outcome ChannelLane::offer(const std::string& feed, const Frame& frame, LocalTime due,
                                        const TwinTalk* twins, bool has_viewers) {
  static const ChannelWords kNone;
  const ChannelWords& heard = twins != nullptr ? twins->heard() : kNone;
  const bool may_answer = twins != nullptr && twins->may_answer();
  offered_at_ = due;
  date_offsets_[feed] = due_date(frame).time_since_epoch() - due.time_since_epoch();
  agree_on_dates(heard.dates, may_answer);

  Outcome outcome{switcher.choose(feed, frame)};
  if (!outcome.choice.passes()) return outcome;
  passed_at_ = due;
  if (may_answer && own_lead_.lead > 0s && !twins_lead_) outcome.choice.follows_last = false;
  const Turn& turn = switcher.turn();
  outcome.numbered = numbering.renumber(frame, turn, outcome.choice,
                                        {twins != nullptr, may_answer, heard.numbers});
  if (has_viewers) {
    outcome.marked =
        marks.remark(frame, turn, step_of(outcome.choice, twins), {may_answer, heard.marks});
  }
  return outcome;
}

bool ChannelLane::has_frames(LocalTime now) const { return now < offered_at_ + kIdleAfter; }

void ChannelLane::tell(LocalTime now, ChannelWords& words) const {
  words.numbers.push_back(numbering.word(now >= passed_at_ + kIdleAfter));
  if (std::optional<ChannelMarks::Leads> word = marks.word(); word && words.marks.empty())
    words.marks.push_back(*std::move(word));
  if (!own_lead_.turn.feed.empty()) words.dates.push_back(own_lead_);
}

}  // namespace lockstep
