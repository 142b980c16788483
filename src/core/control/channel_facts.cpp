#include "core/control/channel_facts.h"

#include <utility>

namespace lockstep {
namespace {

/// Dates that are both taken to be right differ by less.
constexpr Duration kSameDate = 10s;

}  // namespace

std::shared_ptr<const Decisions> ChannelFacts::follow(
    const std::shared_ptr<const Decisions>& decisions, std::string_view edge,
    std::optional<UtcTime> date) {
  const bool is_new = std::exchange(followed_, decisions) != decisions;
  const bool was_misdated = is_misdated_;
  const UtcTime past_ends = is_new ? PastFact::of(decisions->facts(), edge).date : past_ends_;
  if (std::exchange(past_ends_, past_ends) != past_ends) is_misdated_ = false;
  if (date) {
    // That time catches up makes such a past no truer, but a step forward may.
    const bool has_stepped = *date > std::exchange(date_, *date) + kSameDate;
    is_misdated_ = (is_misdated_ && !has_stepped) || past_ends > *date + kSameDate;
  }
  if (!is_new && is_misdated_ == was_misdated) return nullptr;
  if (!is_misdated_) return decisions;
  FactMap facts = decisions->facts();
  facts.apply(std::array{Edit{PastFact::key(edge)}});
  return std::make_shared<Decisions>(decisions->position(), std::move(facts), decisions.get());
}

}  // namespace lockstep
