#include "core/control/examiner.h"

#include <algorithm>

namespace lockstep {
namespace {

/// So many servers may propose at once without undoing each other's checks.
constexpr size_t kMostExamined = 4;

}  // namespace

Examiner::Finding Examiner::Finding::of(DecisionLog log, const SignedEntry& entry) {
  std::string fault;
  try {
    log.check_proposal(entry);
  } catch (const RefusedChange& refusal) {
    fault = refusal.what();
  }
  return {std::move(fault), std::move(log)};
}

Later<Examiner::Finding> Examiner::find(const SignedEntry& entry) const {
  const auto signed_part = [](const SignedEntry& one) {
    return std::tie(one.header, one.signature, one.author, one.change);
  };
  const auto known = std::ranges::find_if(known_, [&](const Known& one) {
    return one.head == log_.position() && signed_part(*one.entry) == signed_part(entry);
  });
  return known != known_.end() ? known->finding : nullptr;
}

void Examiner::remember(Known known) {
  while (!known_.empty() && (known_.size() == kMostExamined || known_.front().head != known.head)) {
    aside_.drop(std::move(known_.front().finding));
    known_.pop_front();
  }
  known_.push_back(std::move(known));
}

Later<Examiner::Finding> Examiner::examine(const SignedEntry& entry) {
  if (Later<Finding> known = find(entry)) return known;
  const auto copy = std::make_shared<const SignedEntry>(entry);
  remember({log_.position(), copy,
            aside_.later([log = log_, copy] { return Finding::of(log, *copy); })});
  return known_.back().finding;
}

void Examiner::note(const SignedEntry& entry, Finding finding) {
  const Position head = finding.log.position();
  remember({head, std::make_shared<SignedEntry>(entry),
            std::make_shared<std::optional<Finding>>(std::move(finding))});
}

const DecisionLog& Examiner::log_for(const SignedEntry& entry) const {
  const Later<Finding> known = find(entry);
  return known && *known ? (*known)->log : log_;
}

}  // namespace lockstep
