#include "app/api/revoked_tokens.h"

#include <fmt/format.h>

#include "app/api/call.h"

namespace lockstep {
namespace {

/// Such a fact stays with the servers.
std::string fact_of(const ApiToken& token) { return fact::key("revoked-token/", token.hash); }

}  // namespace

void refuse_if_revoked_in(const FactMap& facts, const ApiToken& token) {
  if (facts.contains(fact_of(token)))
    throw ApiFailure(ApiFailure::kNoLogin, "this token is revoked");
}

void refuse_unless_known_good(RemoteLog& log, const ApiToken& token) {
  std::shared_ptr<const FactMap> at_start;
  std::optional<InForce> state;
  try {
    at_start = log.first_confirmed();
    state = log.last_known();
    if (!state) state = *log.in_force();
  } catch (const ApiFailure& failure) {
    throw ApiFailure(
        ApiFailure::kUnavailable,
        fmt::format("the API has not read the newest log since it started, so it cannot tell "
                    "whether this token is revoked: {}",
                    failure.what()));
  }
  refuse_if_revoked_in(*at_start, token);
  refuse_if_revoked_in(state->decisions->facts(), token);
}

std::string share_revocations(const TokenStore& tokens, RemoteLog& log, const std::string& by) {
  try {
    const std::shared_ptr<const InForce> state = log.in_force();
    Change change;
    std::vector<std::string> names;
    // A token whose file cannot be read logs nobody in.
    for (const ApiToken& token : tokens.all(TokenStore::IfUnreadable::kLeaveOut)) {
      if (state->decisions->facts().contains(fact_of(token))) {
        if (!token.is_revoked) tokens.revoke(token.name);
      } else if (token.is_revoked) {
        change.edits.push_back({fact_of(token), pack(true)});
        names.push_back(token.name);
      }
    }
    if (names.empty()) return {};
    change.summary = with_remark(
        fmt::format("the API's {} {} {} revoked", names.size() == 1 ? "token" : "tokens",
                    fmt::join(names, ", "), names.size() == 1 ? "is" : "are"),
        by.empty() ? "" : std::string(kTokenRemark) + by);
    require_done(log.decide(
        [&](const LogClient& /*client*/, const std::string& /*author*/) { return change; },
        [] { return true; }));
    return {};
  } catch (const std::runtime_error& error) {
    return fmt::format(
        "It is on the API's disk, but the log may lack it, so an old copy of the state folder "
        "could bring that token back. A running API goes on trying. The servers' answer: {}\n",
        error.what());
  }
}

}  // namespace lockstep
