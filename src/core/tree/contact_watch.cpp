#include "core/tree/contact_watch.h"

namespace lockstep {
namespace {

constexpr Duration kLostContact = 300ms;
constexpr Duration kLostContactWhenFar = 420ms;
constexpr Duration kLostContactWhenIdle = 2s;

}  // namespace

bool ContactWatch::has_answer(LocalTime now, const Situation& situation) const {
  const auto& [parent, standby, parent_is_healthy, troubled_since] = situation;
  const bool was_flowing = parent != nullptr && parent->was_flowing();
  if (!was_flowing) return now < scout_.answered_at() + kLostContactWhenIdle;

  // Answers from far away go on arriving for a while after this node has ceased to be heard.
  if (parent->offer.standing == Standing::kUnheard && now > troubled_since.value_or(now) + 200ms &&
      now > context_.was_heard_at + kLostContactWhenFar) {
    return false;
  }
  // In a failover the first answer takes the silence that sets it off, and a round trip.
  const Duration first_answer = standby != nullptr ? standby->path.round_trip() + 160ms : 0ms;
  return now < scout_.answered_at() + std::clamp(first_answer, kLostContact, kLostContactWhenFar);
}

void ContactWatch::watch(LocalTime now, const Situation& situation) {
  in_contact_ = has_answer(now, situation) || (in_contact_ && situation.parent_is_healthy);
  if (in_contact_ == !reported_loss_ || situation.parent == nullptr) return;

  reported_loss_ = !in_contact_;
  if (in_contact_) {
    context_.events.report({Severity::kInfo, "contact", "back in contact"});
    // It was this node that was away, so the others have not failed.
    for (auto& [id, candidate] : scout_.candidates()) candidate.failed_at = kLongAgo;
  } else {
    context_.events.report({Severity::kError, "lost_contact", "no relay or source answers"});
  }
}

}  // namespace lockstep
