#include "app/api/readings.h"

#include "core/base/utc_text.h"
#include "core/control/hubs.h"
#include "core/control/mutes.h"

namespace lockstep::api {
namespace {

using enum ApiFailure::Status;

constexpr size_t kEntriesInAPage = 1000;

Json with_period(Json row, const Period& period) {
  row["from"] = period.from > UtcTime{} ? Json(utc_text(period.from)) : Json();
  row["until"] = period.has_end() ? Json(utc_text(period.until)) : Json();
  return row;
}

Json currency_of(const InForce& state) {
  return state.is_current ? Json(*state.is_current) : Json();
}

HttpResponse dated(const InForce& state, const Json& body) {
  Json all{{"date", utc_text(state.date)},
           {"entry", state.decisions->position().index},
           {"current", currency_of(state)}};
  all.update(body);
  return json_response(all);
}

std::string title_of(const InForce& state, const std::string& name) {
  const auto found = state.table().titles.find(name);
  return found == state.table().titles.end() ? name : found->second;
}

/// Each match with those of its feeds that `shows`, if there are any.
Json matches_json(const InForce& state, const auto& shows) {
  std::vector<Rights::Match> matches = state.table().matches;
  std::ranges::stable_sort(matches, {}, &Rights::Match::period);
  Json list = Json::array();
  for (Rights::Match& match : matches) {
    std::erase_if(match.feeds,
                  [&](const std::string& feed) { return !shows(feed, match.own_time()); });
    if (match.feeds.empty()) continue;
    const char* phase = match.period.contains(state.date) ? "on"
                        : state.date < match.period.from  ? "coming"
                                                          : "over";
    list.push_back(with_period({{"name", match.name},
                                {"title", title_of(state, match.name)},
                                {"feeds", match.feeds},
                                {"state", phase}},
                               match.period));
  }
  return list;
}

Json lists_json(const auto& lists, const char* key, auto members) {
  Json all = Json::array();
  for (const auto& list : lists) all.push_back({{"name", list.name}, {key, list.*members}});
  return all;
}

Json entry_json(const SignedEntry& entry) {
  const Change change = unpack<Change>(entry.change).value_or(Change{});
  const std::string opening = " (" + std::string(kTokenRemark);
  Json token;
  if (const size_t at = change.summary.rfind(opening);
      at != std::string::npos && change.summary.ends_with(')') && is_operator(entry.signed_by())) {
    token = std::string(change.summary.begin() + at + opening.size(), change.summary.end() - 1);
  }
  return {{"entry", entry.position().index},
          {"date", utc_text(change.date)},
          {"author", entry.signed_by()},
          {"token", token},
          {"summary", change.summary}};
}

}  // namespace

HttpResponse list_matches(const ApiCall& call) {
  const auto state = call.backend.log.in_force();
  const auto shows = [&](const std::string& feed, const Period& /*time*/) {
    return call.token.covers(feed);
  };
  return dated(*state, {{"matches", matches_json(*state, shows)}});
}

HttpResponse list_rights(const ApiCall& call) {
  const auto state = call.backend.log.in_force();
  const Rights table = without_hubs_groups(state->table());
  const auto shows = [&](const std::string& feed) {
    return feed == kEvery || call.token.covers(feed);
  };
  Json grants = Json::array();
  for (const Rights::Grant& held : table.grants) {
    if (shows(held.feed))
      grants.push_back(with_period({{"feed", held.feed}, {"to", held.holders}}, held.period));
  }
  Json match_grants = Json::array();
  for (const Rights::MatchGrant& held : table.match_grants) {
    const Rights::Match* match = table.find_match(held.match);
    if (match != nullptr && std::ranges::any_of(match->feeds, shows))
      match_grants.push_back({{"match", held.match}, {"to", held.holders}});
  }
  Json clocks = Json::array();
  for (const Rights::TrustedClock& clock : table.trusted_clocks)
    clocks.push_back({{"node", clock.node}, {"region", clock.region}});
  return dated(*state, {{"feed_grants", grants},
                        {"match_grants", match_grants},
                        {"groups", lists_json(table.groups, "members", &Rights::Group::members)},
                        {"sites", lists_json(table.sites, "edges", &Rights::Site::nodes)},
                        {"trusted_clocks", clocks}});
}

HttpResponse list_controls(const ApiCall& call) {
  const auto state = call.backend.log.in_force();
  const Decisions& decisions = *state->decisions;
  Json controls = Json::array();
  for (const auto& [key, value] : decisions.facts().under(fact::kControl)) {
    const std::string_view feed = fact::word(key, 1);
    const std::string line =
        decisions.line_for(key, [&](const std::string& /*feed*/) { return state->date; });
    if (line.empty() || (feed != kEvery && !call.token.covers(feed))) continue;
    const ControlFact control = decisions.facts().get<ControlFact>(key).value();
    const std::string_view subject = fact::word(key, 3);
    controls.push_back(
        with_period({{"control", fact::word(key, 2)},
                     {"feed", feed},
                     {"node", subject.empty() ? Json() : Json(subject)},
                     {"relay", control.argument.empty() ? Json() : Json(control.argument)},
                     {"latency_ms", control.latency > 0ns ? Json(to_ms(control.latency)) : Json()},
                     {"by", control.signed_by},
                     {"text", line.substr(0, line.size() - 1)}},
                    control.period));
  }
  for (const auto& [name, mute] : mutes_in(decisions.facts(), state->date)) {
    controls.push_back(with_period({{"control", "mute"},
                                    {"feed", kEvery},
                                    {"node", name},
                                    {"relay", nullptr},
                                    {"latency_ms", nullptr},
                                    {"by", mute.signed_by},
                                    {"text", line_for_mute(name, mute)}},
                                   mute.period));
  }
  return dated(*state, {{"controls", controls}});
}

HttpResponse list_revocations(const ApiCall& call) {
  const auto state = call.backend.log.in_force();
  Json list = Json::array();
  for (const ControlRecord& record : state->revocations)
    list.push_back({{"name", record.subject}, {"keys_issued_until", utc_text(record.version)}});
  return dated(*state, {{"revocations", list}});
}

HttpResponse list_history(const ApiCall& call) {
  Json entries = Json::array();
  Json next;
  call.backend.log.read(DeskRequest::Kind::kRead, [&](const DecisionLog& log) {
    const auto index_of = [](const SignedEntry& entry) { return entry.position().index; };
    auto entry = std::ranges::lower_bound(log.entries(), call.number("from_entry"), {}, index_of);
    for (; entry != log.entries().end() && entries.size() < kEntriesInAPage; ++entry)
      entries.push_back(entry_json(*entry));
    if (entry != log.entries().end()) next = index_of(*entry);
  });
  return json_response({{"entries", entries},
                        {"next_entry", next},
                        {"current", currency_of(*call.backend.log.in_force())}});
}

HttpResponse list_keepers(const ApiCall& call) {
  Json keepers = Json::array();
  call.backend.log.read(DeskRequest::Kind::kRead, [&](const DecisionLog& log) {
    for (const Keeper& keeper : log.keepers()) keepers.push_back(keeper.name);
  });
  Json trouble;
  try {
    if (!keepers.empty())
      call.backend.log.read(DeskRequest::Kind::kSettle, [](const DecisionLog& /*log*/) {});
  } catch (const ApiFailure& failure) {
    trouble = failure.what();
  }
  return json_response({{"keepers", keepers}, {"trouble", trouble}});
}

std::string site_in(const ApiCall& call) {
  if (call.token.role != TokenRole::kSite) return call.text("site");
  if (call.given.value("site", call.token.site) != call.token.site)
    throw ApiFailure(kForbidden, "this token is only for the site " + call.token.site);
  return call.token.site;
}

std::string required_site_in(const ApiCall& call) {
  std::string site = site_in(call);
  if (site.empty()) throw ApiFailure(kBadRequest, "site is missing");
  return site;
}

std::map<std::string, std::vector<Period>> rights_of_site(const InForce& state,
                                                          const std::string& site,
                                                          const ApiToken& token) {
  const Rights& table = state.table();
  std::set<std::string> feeds(table.feeds.begin(), table.feeds.end());
  // Only a plan says what all feeds are.
  for (const Rights::Grant& held : table.grants) {
    if (held.feed != kEvery || table.feeds.empty()) feeds.insert(held.feed);
  }
  const std::vector<std::string> edges = table.edges_of(site);
  std::map<std::string, std::vector<Period>> rights;
  for (const std::string& feed : feeds) {
    std::set<Period> periods;
    for (const std::string& edge : edges)
      std::ranges::copy(state.decisions->rights().periods(node_id(edge), feed),
                        std::inserter(periods, periods.end()));
    if (token.covers(feed) && !periods.empty()) rights[feed].assign(periods.begin(), periods.end());
  }
  return rights;
}

HttpResponse site_schedule(const ApiCall& call) {
  const std::string site = required_site_in(call);
  const auto state = call.backend.log.in_force();
  const auto rights = rights_of_site(*state, site, call.token);
  Json list = Json::array();
  for (const auto& [feed, periods] : rights) {
    for (const Period& period : periods) list.push_back(with_period({{"feed", feed}}, period));
  }
  const auto shows = [&](const std::string& feed, const Period& time) {
    return rights.contains(feed) &&
           std::ranges::any_of(rights.at(feed), std::bind_front(&Period::overlaps, time));
  };
  return dated(*state, {{"site", site},
                        {"title", title_of(*state, site)},
                        {"matches", matches_json(*state, shows)},
                        {"rights", list}});
}

}  // namespace lockstep::api
