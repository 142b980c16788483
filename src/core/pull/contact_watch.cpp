#include "core/pull/contact_watch.h"

namespace lockstep {
namespace {

constexpr Duration kLostContact = 420ms;
constexpr Duration kLostContactWhenIdle = 2s;
/// More than a burst takes.
constexpr unsigned kProbesUnheard = 10;

}  // namespace

bool ContactWatch::has_contact(LocalTime now, LocalTime answered_at, const Supplier* main) const {
  const bool was_flowing = main != nullptr && !main->offer.room.turns_away &&
                           main->answered_at < main->arrivals.last_at() + 1s;
  if (!was_flowing) return now < answered_at + kLostContactWhenIdle;
  // The feed, and answers from far away, go on arriving after this node has ceased to be heard.
  const bool is_unheard =
      main->meter.has_missed(now, kProbesUnheard) && now > context_.was_heard_at + kLostContact;
  if (now < main->arrivals.last_at() + kLostContact / 2) return !is_unheard;
  return now < answered_at + kLostContact;
}

void ContactWatch::watch(LocalTime now, LocalTime answered_at, const Supplier* main) {
  const bool has_it = has_contact(now, answered_at, main);
  // A frozen node asks nothing, so it is not answered. After a long freeze it must even dial again.
  const auto [froze_at, thawed_at] = context_.freeze;
  const bool is_waking = now < thawed_at + std::min(thawed_at - froze_at, kLostContactWhenIdle);
  if (state_ == State::kInContact && !has_it && !is_waking) {
    state_ = main != nullptr ? State::kLost : State::kNotYet;
    if (main != nullptr) {
      context_.events.report({Severity::kError, "lost_contact", "no relay or source answers"});
    }
    lost_at_ = now;
  } else if (state_ != State::kInContact && has_it && answered_at > lost_at_) {
    if (std::exchange(state_, State::kInContact) == State::kLost) {
      context_.events.report({Severity::kInfo, "contact", "back in contact"});
    }
  }
}

}  // namespace lockstep
