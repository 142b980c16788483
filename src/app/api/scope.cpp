#include "app/api/scope.h"

#include <fmt/format.h>

#include "app/api/failure.h"
#include "core/control/fact_keys.h"
#include "core/control/hubs.h"

namespace lockstep {
namespace {

/// The lists of a fact are in order.
template <class T>
std::vector<T> in_only_one(const std::vector<T>& one, const std::vector<T>& other) {
  std::vector<T> difference;
  std::ranges::set_symmetric_difference(one, other, std::back_inserter(difference));
  return difference;
}

void require_own_grants(const ApiToken& token, const FactMap& facts, const Edit& edit) {
  const GrantsFact before = facts.get<GrantsFact>(edit.key).value_or(GrantsFact{});
  const GrantsFact after = edit.value ? unpack<GrantsFact>(*edit.value).value() : GrantsFact{};
  for (const GrantsFact::Feed& feed : in_only_one(before.feeds, after.feeds))
    require_feed(token, feed.name);
  for (const std::string& match : in_only_one(before.matches, after.matches))
    require_match(token, facts, match);
}

/// A first grant to a region states it as a site of all its edges, which changes nobody's rights.
bool states_region(const FactMap& facts, std::span<const Edit> edits, std::string_view name) {
  const std::string site = fact::key(fact::kSite, name, {});
  if (facts.contains(site) || facts.contains(fact::key(fact::kGrants, name))) return false;
  std::set<std::string> keys{site};
  for (const auto& [key, value] : facts.under(fact::kHost)) {
    const HostFact host = unpack<HostFact>(*value).value_or(HostFact{});
    if (host.role == Role::kEdge && host.region == name)
      keys.insert(fact::key(fact::kSite, name, fact::word(key, 2)));
  }
  std::set<std::string> stated;
  for (const Edit& edit : edits) {
    if (edit.key.starts_with(site)) stated.insert(edit.key);
  }
  return stated == keys &&
         std::ranges::count(edits, fact::key(fact::kGrants, name), &Edit::key) > 0;
}

}  // namespace

void require_feed(const ApiToken& token, std::string_view feed) {
  if (token.covers(feed)) return;
  throw ApiFailure(ApiFailure::kForbidden,
                   fmt::format("this token is only for {}, and that request reaches further; name "
                               "a feed or match of its own",
                               fmt::join(token.feeds, ", ")));
}

void require_match(const ApiToken& token, const FactMap& facts, std::string_view match) {
  const auto planned = facts.get<MatchFact>(fact::key(fact::kMatch, match));
  if (!planned) return require_feed(token, kEvery);
  for (const std::string& feed : planned->feeds) require_feed(token, feed);
}

void require_feed_or_match(const ApiToken& token, const FactMap& facts, std::string_view name) {
  if (facts.contains(fact::key(fact::kMatch, name))) return require_match(token, facts, name);
  require_feed(token, name);
}

void require_own_edits(const ApiToken& token, const FactMap& facts, std::span<const Edit> edits) {
  if (!token.is_limited()) return;
  std::set<std::string_view> sites;
  for (const Edit& edit : edits) {
    // It follows from the rest.
    if (is_for_takers(fact::word(edit.key, 2))) continue;
    if (edit.key.starts_with(fact::kControl)) {
      require_feed(token, fact::word(edit.key, 1));
    } else if (edit.key.starts_with(fact::kEnd)) {
      require_match(token, facts, fact::word(edit.key, 1));
    } else if (edit.key.starts_with(fact::kGrants)) {
      require_own_grants(token, facts, edit);
    } else if (edit.key.starts_with(fact::kSite)) {
      const std::string_view site = fact::word(edit.key, 2);
      if (sites.insert(site).second && !states_region(facts, edits, site))
        require_feed(token, kEvery);
    } else if (edit.key != fact::kStamp && fact::word(edit.key, 0) != "seen") {
      require_feed(token, kEvery);
    }
  }
}

}  // namespace lockstep
