#include "app/api/preconditions.h"

#include <fmt/format.h>

#include "app/api/revoked_tokens.h"

namespace lockstep {

void require_nothing_after(const DecisionLog& log, std::uint64_t entry) {
  // The keepers' own entries decide nothing that a caller could have known of.
  const auto is_decision = [](const SignedEntry& later) {
    const Change change = unpack<Change>(later.change).value_or(Change{});
    return change.candidacies.empty() || change.renews.has_value();
  };
  if (entry <= log.position().index &&
      std::ranges::none_of(log.entries() | std::views::drop(entry), is_decision)) {
    return;
  }
  throw ApiFailure(ApiFailure::kRefused,
                   fmt::format("nothing was changed, since this was to follow entry {}, and the "
                               "log is at entry {}. Read what is in force, and send it anew",
                               entry, log.position().index));
}

void require_preconditions(const ApiCall& call, const DecisionLog& log) {
  refuse_if_revoked_in(log.facts(), call.token);
  if (call.given.contains("after")) require_nothing_after(log, call.number("after"));
}

}  // namespace lockstep
