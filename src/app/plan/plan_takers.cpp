#include "app/plan/plan_takers.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <set>
#include <sstream>

#include "app/keys/key_file.h"
#include "app/plan/names.h"
#include "core/base/taker_name.h"
#include "core/control/hubs.h"

namespace lockstep {
namespace {

/// No feed's name has a slash, so it is no feed's pass.
std::string passphrase_for(const Plan& plan, const std::string& taker) {
  const auto own = plan.taker_secrets.find(taker);
  const SecretSeed secret = own != plan.taker_secrets.end() ? own->second : plan.seal.value();
  const Digest digest = keyed_digest(secret, bytes_of("passphrase/" + taker));
  return fmt::format("{:02x}", fmt::join(std::span(digest).first(16), ""));
}

std::string objection_to_name(const std::string& name, const Plan& plan) {
  if (!is_valid_name(name)) return fmt::format("a taker's name has {}", kNameRule);
  const bool is_taken = std::ranges::any_of(
      plan.hosts, [&](const PlannedHost& host) { return host.name == name || host.site == name; });
  return is_taken ? "a host or its site has this name; rename one of them" : "";
}

std::string first_feed_for(const std::string& taker, const PlannedHost& hub, const Plan& plan,
                           const RightsIndex& rights) {
  const auto first = std::ranges::find_if(hub.feeds, [&](const std::string& feed) {
    const auto is_on_it = [&](const Rights::Match& match) { return contains(match.feeds, feed); };
    return suits_as_first_feed(rights, node_id(taker_name(taker, hub.name)), feed,
                               std::ranges::any_of(plan.matches, is_on_it));
  });
  return first != hub.feeds.end() ? *first : "";
}

PlannedTaker read_place(Section& section, const std::vector<std::string>& edges) {
  PlannedTaker taker;
  if (const auto via = section.require("via", R"(["hub-1", "hub-2"])"))
    taker.via = read_names(*via, "edge", edges);
  if (const auto region = section.find("region", R"("europe")")) {
    taker.region = region->text().value_or("none");
    if (!is_valid_name(taker.region)) region->reject(kNameRule);
  }
  return taker;
}

/// Whatever is wrong with them has been said.
std::vector<std::string> names_in(Section& section, std::string_view key) {
  std::vector<std::string> names;
  const auto setting = section.find(key, "");
  for (const Setting& item : setting ? setting->items() : std::vector<Setting>{})
    names.push_back(item.node().value_or(std::string{}));
  return names;
}

std::vector<std::string> feeds_of(Section& right, const Plan& plan) {
  std::vector<std::string> feeds = names_in(right, "feeds");
  if (contains(feeds, kEvery)) return plan.feeds;
  const std::vector<std::string> matches = names_in(right, "matches");
  for (const Rights::Match& match : plan.matches) {
    if (contains(matches, match.name)) std::ranges::copy(match.feeds, std::back_inserter(feeds));
  }
  return feeds;
}

/// The [takers] that a right is for, and the other hosts or holders.
std::pair<std::set<std::string>, std::set<std::string>> holders_of(Section& right,
                                                                   const Plan& plan) {
  std::set<std::string> takers;
  std::set<std::string> others;
  for (const std::string& holder : names_in(right, "to")) {
    for (const auto& [name, taker] : plan.takers) {
      if (holder == kEvery) takers.insert(name);
    }
    for (const std::string& host :
         plan.rights ? plan.rights->edges_of(holder) : std::vector{holder}) {
      const std::string site(site_of_taker(host));
      const bool is_served =
          plan.takers.contains(site) && contains(plan.takers.at(site).via, carrier_of(host));
      is_served ? takers.insert(site) : others.insert(host);
    }
  }
  return {takers, others};
}

/// The hubs' files complain of what is wrong with it.
TrackSelection selection_in(Section& right) {
  TrackSelection stated;
  for (const std::string& language : names_in(right, "audio"))
    std::ignore = stated.add_language(language);
  const auto program = right.find("program", "");
  for (const Setting& item : program ? program->items() : std::vector<Setting>{}) {
    const std::string text = item.node().value_or(std::string{});
    stated.program = item.node().value_or(std::uint16_t{0});
    std::from_chars(text.data(), std::to_address(text.end()), stated.program);
  }
  return stated;
}

std::string text_of(const std::vector<Setting>& selection) {
  std::ostringstream text;
  for (const Setting& setting : selection) {
    for (const Setting& item : setting.items())
      text << setting.key() << toml::toml_formatter(item.node());
  }
  return text.str();
}

}  // namespace

void PlanTakers::read_selection(const Setting& right, Plan& plan) {
  if (!right.node().is_table()) return;
  Section section(right);
  std::vector<Setting> selection;
  for (const std::string_view key : {"program", "audio"}) {
    if (const auto setting = section.find(key, "")) selection.push_back(*setting);
  }
  if (selection.empty() && plan.takers.empty()) return;
  const auto [takers, others] = holders_of(section, plan);
  if (!selection.empty() && !others.empty()) {
    return selection.front().complain(fmt::format(
        "only one of the [takers] can be held to it, and {} would get the whole feed; give that a "
        "right of its own",
        *others.begin()));
  }
  const TrackSelection stated = selection_in(section);
  for (const std::string& feed : feeds_of(section, plan)) {
    for (const std::string& holder : names_in(section, "to")) {
      if (!stated.is_whole_feed())
        plan.rights->selections[holder].push_back({feed, stated.program, stated.audio});
    }
    for (const std::string& taker : takers)
      select(tables_.at(taker), feed, selection, right, taker);
  }
}

void PlanTakers::select(Table& table, const std::string& feed,
                        const std::vector<Setting>& selection, const Setting& right,
                        const std::string& taker) {
  const auto [known, is_new] = table.selections.emplace(feed, selection);
  if (is_new || text_of(known->second) == text_of(selection)) return;
  right.complain(
      fmt::format("another right gives {} another program or audio of {}; all its rights to one "
                  "feed must agree",
                  taker, feed));
}

void PlanTakers::read(const Setting& tables, Plan& plan) {
  std::vector<std::string> edges;
  for (const PlannedHost& host : plan.hosts) {
    if (host.role == Role::kEdge) edges.push_back(host.name);
  }
  if (!plan.seal) plan.seal = random_seed();
  for (const auto& [name, table] : tables.entries()) {
    if (const std::string objection = objection_to_name(name, plan); !objection.empty()) {
      table.complain(objection);
      continue;
    }
    Section section(table);
    const PlannedTaker& taker = plan.takers[name] = read_place(section, edges);
    Table& own = tables_[name] = {table.node().source().begin.line};
    for (const std::string_view key :
         {"passphrase", "allow", "receivers", "latency", "first_feed", "program", "audio"}) {
      if (const auto setting = section.find(key, "")) own.settings.push_back(*setting);
    }
    const auto first = section.find("first_feed", "");
    if (first && first->node().is_string())
      check_known(*first, first->node().value_or(std::string{}), "feed", plan.feeds);
    section.reject_unknown_keys();
    for (PlannedHost& host : plan.hosts) {
      if (contains(taker.via, host.name)) host.takers.try_emplace(name);
    }
  }
}

void PlanTakers::keep_selections(const Rights& former, Plan& plan) {
  for (const auto& [host, selections] : selections_by_taker(former)) {
    const auto table = tables_.find(std::string(site_of_taker(host)));
    if (!plan.rights || table == tables_.end()) continue;
    for (const Rights::Selection& one : selections) {
      if (contains(plan.feeds, one.feed) && !table->second.selections.contains(one.feed) &&
          table->second.kept.emplace(one.feed, one).second)
        plan.rights->selections[table->first].push_back(one);
    }
  }
}

void PlanTakers::grant_to_hubs(Plan& plan) {
  if (!plan.rights || plan.takers.empty()) return;
  const auto names = std::views::keys(plan.takers);
  plan.rights = with_hubs_groups(*std::move(plan.rights), {names.begin(), names.end()});
}

void PlanTakers::give_secrets(Plan& plan, const Rights& running, const Rights& last) {
  std::map<std::string_view, const Rights*> known_from;
  for (const Rights* table : {&last, &running}) {
    for (const Rights::Host& host : table->hosts) {
      if (host.is_hub_taker) known_from[site_of_taker(host.name)] = table;
    }
  }
  for (const auto& [name, taker] : plan.takers) {
    const auto table = known_from.find(name);
    if (table == known_from.end()) {
      plan.taker_secrets[name] = random_seed();
      if (running.hosts.empty() && !last.hosts.empty() && !plan.operators.empty()) {
        plan.warnings.push_back(fmt::format(
            "{} has a new passphrase. If an operator has added it already, run `lockstep apply` "
            "here before you send its page",
            name));
      }
    } else if (table->second->taker_secrets.contains(name)) {
      plan.taker_secrets[name] = table->second->taker_secrets.at(name);
    } else if (last.seal == running.seal && last.taker_secrets.contains(name)) {
      // A command of 0.5.0 drops from the table what it does not know.
      plan.taker_secrets[name] = last.taker_secrets.at(name);
    }
  }
}

void PlanTakers::add_to(Draft& draft, const PlannedHost& hub, const Plan& plan,
                        const RightsIndex& rights) const {
  for (const auto& [name, table] : tables_) {
    if (!contains(plan.takers.at(name).via, hub.name)) continue;
    const auto set = [&](const char* key, const std::string& text) {
      if (!text.empty()) draft.set({"takers", name, key}, toml::value(text), table.line);
    };
    set("passphrase", passphrase_for(plan, name));
    set("first_feed", first_feed_for(name, hub, plan, rights));
    for (const Setting& setting : table.settings)
      draft.set({"takers", name, std::string(setting.key())}, setting.node());
    for (const auto& [feed, kept] : table.kept) {
      toml::array audio;
      audio.insert(audio.end(), kept.audio.begin(), kept.audio.end());
      if (!audio.empty()) draft.set({"takers", name, "feeds", feed, "audio"}, audio, table.line);
      if (kept.program != 0)
        draft.set({"takers", name, "feeds", feed, "program"},
                  toml::value<std::int64_t>(kept.program), table.line);
    }
    for (const auto& [feed, selection] : table.selections) {
      for (const Setting& setting : selection)
        draft.set({"takers", name, "feeds", feed, std::string(setting.key())}, setting.node());
    }
  }
}

void PlanTakers::note_served(const Config& config, PlannedHost& hub, Plan& plan) {
  for (const HubTaker& served : config.takers) {
    if (!plan.takers.contains(served.name())) continue;
    hub.takers[served.name()] = hub.feeds;
    PlannedTaker& taker = plan.takers.at(served.name());
    taker.served = served;
    const std::string& host = hub.addresses.empty() ? hub.name : hub.addresses.front().host;
    taker.addresses[hub.name] = {host, served.channel.port};
  }
  if (config.takers.empty()) return;
  hub.ports.push_back({"takers", fmt::format("UDP port {}", config.takers.front().channel.port)});
  if (hub.addresses.empty()) {
    plan.warnings.push_back(
        fmt::format("{} has no address, so its takers' pages give its name instead", hub.name));
  }
}

}  // namespace lockstep
