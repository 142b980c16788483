// Each command that changes the rights reads the present table and edits it. For a running set the
// difference becomes an entry of the log. Those who keep the admitting key off the network name a
// rights file instead, which is then signed anew.
//
// No command changes a right that it does not name. If it would, it lists those and stops, unless
// it is forced.

#include "app/console/rights_commands.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "app/config/config.h"
#include "app/console/log_client.h"
#include "app/keys/key_file.h"
#include "app/plan/names.h"
#include "app/plan/rollout.h"
#include "core/base/utc_text.h"
#include "core/control/rights_change.h"
#include "os/net/os_clock.h"

namespace lockstep {
namespace {

struct RightsArguments {
  std::string admitting_key;
  std::string target;
  /// A feed's, a site's or a region's.
  std::string name;
  std::vector<std::string> members;
  std::string from;
  std::string until;
  std::filesystem::path file;
  bool is_forced = false;
  bool removes = false;
};

std::vector<std::string> split_at_commas(const std::string& text) {
  std::vector<std::string> names;
  for (const auto name : std::views::split(text, ',')) names.emplace_back(name.begin(), name.end());
  return names;
}

void refuse_unless_forced(const RightsArguments& given, std::string_view why,
                          const std::string& changes) {
  if (changes.empty()) return;
  if (!given.is_forced) {
    throw std::runtime_error(fmt::format(
        "nothing was changed, since {}:\n{}If that is meant, add --force", why, changes));
  }
  fmt::print("Forced:\n{}", changes);
}

/// Only a table from a plan knows all names.
void check_name(const RightsArguments& given, std::string_view what, const std::string& name,
                const std::vector<std::string>& known) {
  if (known.empty() || name == kEvery || contains(known, name)) return;
  std::set<std::string_view> names(known.begin(), known.end());
  // A host need have no region.
  names.erase("");
  const auto nearest = nearest_word(name, names);
  refuse_unless_forced(given, "a name matches nothing",
                       fmt::format("  the plan has no {} named {}{}\n", what, name,
                                   nearest ? fmt::format("; did you mean {}?", *nearest) : ""));
}

/// Of the plan's hosts, or only of its edges.
std::vector<std::string> all_of(const Rights& rights, std::string Rights::Host::* field,
                                std::optional<Role> role = Role::kEdge) {
  std::vector<std::string> names;
  for (const Rights::Host& host : rights.hosts) {
    if (host.role == role.value_or(host.role)) names.push_back(host.*field);
  }
  return names;
}

/// Makes sure that a grant to `holder` reaches the edges that the operator has in mind.
void resolve_holder(const RightsArguments& given, Rights& rights, const std::string& holder) {
  if (std::ranges::count(rights.sites, holder, &Rights::Site::name) > 0 ||
      std::ranges::count(rights.groups, holder, &Rights::Group::name) > 0) {
    return;
  }
  Rights::Site region{holder};
  for (const Rights::Host& host : rights.hosts) {
    if (host.role != Role::kEdge) continue;
    if (host.name == holder) return;
    if (host.region == holder) region.nodes.push_back(host.name);
  }
  if (!region.nodes.empty()) return rights.sites.push_back(std::move(region));
  std::vector<std::string> known;
  for (const auto field : {&Rights::Host::name, &Rights::Host::site, &Rights::Host::region}) {
    std::ranges::copy(all_of(rights, field), std::back_inserter(known));
  }
  check_name(given, "site, edge or region of edges", holder, known);
}

Rights edit_file(const RightsArguments& given, const Signer& signer, const RightsEdit& edit) {
  const std::filesystem::path target = given.target;
  const RightsFile present =
      exists(target) ? load_rights(target) : planned_rights(given.admitting_key);
  if (!present.empty() && !present.is_genuine(checker_for(signer))) {
    throw std::runtime_error("the present rights were not signed with this admitting key");
  }
  const std::vector<FiledTable> previous = present.as_previous();
  // Starting from nothing would cut every other site off.
  Rights rights = previous.empty() ? Rights::open_to_all() : previous.front().rights();
  edit_by_present_times({}, rights, edit);
  save_rights(target, RightsFile::sign(rights, signer, utc_now(), previous));
  fmt::print(
      "Wrote {0}. It takes effect once you run, beside any running source or relay: lockstep "
      "rights NODE.toml {0}\n",
      given.target);
  return rights;
}

Rights edit_running(const RightsArguments& given, const Signer& signer, const RightsEdit& edit) {
  const std::unique_ptr<ServerDesk> desk = desk_at(given.target, signer);
  LogClient client(*desk, checker_for(signer));
  Rights rights;
  tell(client.decide(signer, [&] {
    const FactMap& facts = client.log().facts();
    // A set whose servers were given no file yet starts from the plan beside the key.
    const std::vector<FiledTable> planned = facts.contains(fact::kPlan)
                                                ? std::vector<FiledTable>{}
                                                : planned_rights(given.admitting_key).as_previous();
    rights = table_in(facts).value_or(planned.empty() ? Rights::open_to_all()
                                                      : planned.front().rights());
    Change change{.summary = edit_by_present_times(facts, rights, edit)};
    std::vector<UtcTime> made_from;
    if (!planned.empty()) made_from = {planned.front().stamp.serial};
    change.edits = edits_for_table(facts, facts_of(rights),
                                   {next_serial(facts, client.date()), name_of(signer)}, made_from);
    return change;
  }));
  return rights;
}

void edit_rights(const RightsArguments& given, const RightsEdit& edit) {
  const Signer signer = load_signer(given.admitting_key);
  const Rights rights = names_a_node(given.target) ? edit_running(given, signer, edit)
                                                   : edit_file(given, signer, edit);
  if (std::ranges::any_of(rights.grants, [](const Rights::Grant& held) {
        return held.feed == kEvery && contains(held.holders, std::string(kEvery));
      })) {
    fmt::print("Every site still has every feed. To end that, withdraw '*' '*'.\n");
  }
}

Period period_of(const RightsArguments& given) {
  Period period;
  if (!given.from.empty()) period.from = parse_utc(given.from).value();
  if (!given.until.empty()) period.until = parse_utc(given.until).value();
  if (period.until <= period.from) throw std::runtime_error("--until must be after --from");
  return period;
}

void grant_one(const RightsArguments& given, const std::string& name, Rights& rights) {
  const bool is_match = rights.find_match(name) != nullptr;
  if (!is_match) check_name(given, "feed or match", name, rights.feeds);
  if (is_match && period_of(given) != Period{}) {
    throw std::runtime_error("a match has its own times; name a feed to give others");
  }
  if (is_match) return rights.match_grants.push_back({name, given.members});
  rights.grants.push_back({name, given.members, period_of(given)});
}

void grant(const RightsArguments& given) {
  edit_rights(given, [&](Rights& rights) {
    for (const std::string& name : split_at_commas(given.name)) grant_one(given, name, rights);
    for (const std::string& holder : given.members) resolve_holder(given, rights, holder);
    return fmt::format("{} is granted to {}{}", given.name, fmt::join(given.members, ", "),
                       period_text(period_of(given)));
  });
}

/// Takes back what was granted as that match, and leaves the same feeds' other matches.
void withdraw_match(const RightsArguments& given, const Rights::Match& match, Rights& rights) {
  for (const std::string& holder : given.members) {
    const bool was_granted = rights.withdraw_match(match.name, holder);
    // A feed that it shares with another match of the holder's stays, for that match's time.
    Rights rest = rights;
    std::erase_if(rest.match_grants, [&](const auto& held) { return held.match != match.name; });
    const auto still_has_it = [&](const std::string& feed) {
      return rest.leaves_some_of({feed, {holder}, match.own_time()});
    };
    if (!was_granted || std::ranges::any_of(match.feeds, still_has_it)) {
      throw std::runtime_error(fmt::format(
          "nothing was changed, since {} is not granted to {} by that name alone; the rest is:\n{}",
          match.name, holder, rights.listing()));
    }
  }
}

/// A holder keeps a match's other feeds by grants of their own, which `lockstep end` does not end.
void mind_endless_matches(const RightsArguments& given, const std::string& feed,
                          const Rights& rights) {
  const std::vector<std::string> named = split_at_commas(given.name);
  std::string lines;
  for (const Rights::MatchGrant& held : rights.match_grants) {
    const Rights::Match* match = rights.find_match(held.match);
    if (match == nullptr || match->period.has_end() || !contains(match->feeds, feed)) continue;
    std::vector<std::string> others = match->feeds;
    std::erase_if(others, [&](const std::string& other) { return contains(named, other); });
    for (const std::string& holder : given.members) {
      if (others.empty() || !contains(held.holders, holder)) continue;
      lines += fmt::format("  {} keeps {} for good, unless {} is withdrawn instead\n", holder,
                           fmt::join(others, ", "), match->name);
    }
  }
  refuse_unless_forced(given, "a match on that feed has no end yet", lines);
}

void withdraw_feed(const RightsArguments& given, const std::string& feed, Rights& rights) {
  mind_endless_matches(given, feed, rights);
  std::vector<std::string> unknown;
  for (const std::string& holder : given.members) {
    if (!rights.withdraw(feed, holder)) unknown.push_back(holder);
  }
  for (const std::string& holder : given.members) {
    if (!rights.leaves_some_of({feed, {holder}})) continue;
    throw std::runtime_error(
        fmt::format("nothing was changed, since {} would still have {} by a grant of '*', to "
                    "'*', or to its group, site or node; these are the others:\n{}",
                    holder, feed == kEvery ? "some feed" : feed, rights.listing()));
  }
  if (!unknown.empty()) {
    throw std::runtime_error(
        fmt::format("nothing was changed, since {} is not granted to {}; check the spelling", feed,
                    fmt::join(unknown, ", ")));
  }
}

void withdraw(const RightsArguments& given) {
  edit_rights(given, [&](Rights& rights) {
    for (const std::string& name : split_at_commas(given.name)) {
      if (const auto* match = rights.find_match(name)) {
        withdraw_match(given, *match, rights);
      } else {
        withdraw_feed(given, name, rights);
      }
    }
    return fmt::format("{} is withdrawn from {}", given.name, fmt::join(given.members, ", "));
  });
}

/// Refuses if any edge but those of `members` would gain or lose.
void mind_other_edges(const RightsArguments& given, const Rights& before, const Rights& after) {
  std::set<std::string> named;
  for (const std::string& member : given.members) {
    for (const std::string& edge : after.edges_of(member)) named.insert(edge);
    named.insert(member);
  }
  std::vector<RightChange> changes = changes_between(before, after);
  for (RightChange& change : changes)
    std::erase_if(change.edges, [&](const std::string& edge) { return named.contains(edge); });
  std::erase_if(changes, [](const RightChange& change) { return change.edges.empty(); });
  refuse_unless_forced(given, "it would change the rights of other edges", describe(changes));
}

void define_group(const RightsArguments& given) {
  edit_rights(given, [&](Rights& rights) {
    const auto is_group = [&](const std::string& name) {
      return std::ranges::count(rights.groups, name, &Rights::Group::name) > 0;
    };
    if (std::ranges::count(rights.sites, given.name, &Rights::Site::name) > 0 ||
        contains(all_of(rights, &Rights::Host::name), given.name)) {
      throw std::runtime_error("nothing was changed, since a site or edge is named " + given.name);
    }
    if (std::ranges::any_of(given.members, is_group) || contains(given.members, given.name))
      throw std::runtime_error("nothing was changed, since a group cannot be in a group");
    const Rights before = rights;
    if (!is_group(given.name)) rights.groups.push_back({given.name});
    for (const std::string& member : given.members) resolve_holder(given, rights, member);
    auto& members = std::ranges::find(rights.groups, given.name, &Rights::Group::name)->members;
    for (const std::string& member : given.members) {
      if (!given.removes) {
        members.push_back(member);
      } else if (std::erase(members, member) == 0) {
        throw std::runtime_error(
            fmt::format("nothing was changed, since {} is not in {}", member, given.name));
      }
    }
    mind_other_edges(given, before, rights);
    return fmt::format("the group {} {} {}", given.name, given.removes ? "no longer has" : "has",
                       fmt::join(given.members, ", "));
  });
}

void define_site(const RightsArguments& given) {
  edit_rights(given, [&](Rights& rights) {
    for (const std::string& edge : given.members) {
      check_name(given, "edge", edge, all_of(rights, &Rights::Host::name));
    }
    const Rights before = rights;
    std::erase_if(rights.sites, [&](const Rights::Site& site) { return site.name == given.name; });
    std::string moves;
    for (const std::string& edge : given.members) {
      for (const std::string& site : rights.leave_sites(edge)) {
        moves += fmt::format("  {} is no longer a host of {}, and loses its rights\n", edge, site);
      }
    }
    refuse_unless_forced(given, "a host can be at only one site", moves);
    rights.sites.push_back({given.name, given.members});
    mind_other_edges(given, before, rights);
    return fmt::format("the site {} is {}", given.name, fmt::join(given.members, ", "));
  });
}

void trust_clocks(const RightsArguments& given) {
  edit_rights(given, [&](Rights& rights) {
    check_name(given, "region", given.name, all_of(rights, &Rights::Host::region, std::nullopt));
    for (const std::string& node : given.members) {
      check_name(given, "host", node, all_of(rights, &Rights::Host::name, std::nullopt));
    }
    std::erase_if(rights.trusted_clocks, [&](const Rights::TrustedClock& clock) {
      return clock.region == given.name || std::ranges::count(given.members, clock.node) > 0;
    });
    for (const std::string& node : given.members) {
      rights.trusted_clocks.push_back({node, given.name});
    }
    return fmt::format("in {}, the clocks of {} are trusted", given.name,
                       fmt::join(given.members, ", "));
  });
}

void hand_over(const RightsArguments& given) {
  const std::unique_ptr<ServerDesk> desk = desk_at(given.target, given.admitting_key);
  tell(desk->ask({.kind = DeskRequest::Kind::kFile,
                  .file = load_rights(given.file),
                  .is_forced = given.is_forced}));
}

}  // namespace

void add_rights_commands(CLI::App& app) {
  const auto given = std::make_shared<RightsArguments>();
  const auto add = [&](const char* name, const char* description,
                       void (*run)(const RightsArguments&)) {
    CLI::App* command = app.add_subcommand(name, description)->group("Rights");
    command->add_flag("--force", given->is_forced,
                      "Even if that changes other rights, or the plan lacks a name");
    return command->callback([given, run] { run(*given); });
  };
  const auto add_edit = [&](CLI::App* command, const char* name, const char* members,
                            bool takes_every) {
    const auto check = [takes_every](const std::string& text) {
      return is_valid_name(text) || (takes_every && text == kEvery)
                 ? ""
                 : fmt::format("a name has {}", kNameRule);
    };
    const auto check_list = [check](const std::string& text) {
      std::string complaint = text.empty() ? check(text) : "";
      for (const std::string& one : split_at_commas(text))
        complaint = std::max<std::string>(complaint, check(one));
      return complaint;
    };
    const char* help = takes_every ? "A name, or '*' for all" : "A name";
    command->add_option("ADMITTING-KEY", given->admitting_key, "Or an operator's key")->required();
    command
        ->add_option("WHERE", given->target,
                     "A running node's NODE.toml, a server's HOST:PORT, or a rights file")
        ->required();
    if (takes_every) {
      command
          ->add_option(name, given->name, "Feeds or matches, with commas between, or '*' for all")
          ->required()
          ->check(check_list);
    } else {
      command->add_option(name, given->name, help)->required()->check(check);
    }
    command->add_option(members, given->members, help)->required()->check(check);
    return command;
  };
  const auto check_date = [](const std::string& text) {
    return parse_utc(text) ? "" : "write a date in UTC, as 2027-06-14T19:00";
  };

  CLI::App* granting = add_edit(add("grant", "Give groups, sites or edges feeds or matches", grant),
                                "FEED", "HOLDER", true);
  granting->add_option("--from", given->from, "In UTC, as 2027-06-14T19:00")->check(check_date);
  granting->add_option("--until", given->until, "Likewise")->check(check_date);
  add_edit(add("withdraw", "Take a feed or a match from sites or edges", withdraw), "FEED",
           "HOLDER", true);
  add_edit(add("site", "Say which edges are the hosts of a site", define_site), "SITE", "EDGE",
           false);
  add_edit(add("group", "Put sites or edges into a group, which may hold rights", define_group),
           "GROUP", "MEMBER", false)
      ->add_flag("--remove", given->removes, "Take them out of it");
  add_edit(add("trust", "Say which hosts of a region have a trusted clock", trust_clocks), "REGION",
           "NODE", false);
  CLI::App* handing = add("rights", "Put a rights file into force", hand_over);
  handing->add_option("WHERE", given->target, kWhereHelp)->required();
  handing->add_option("--key", given->admitting_key, kKeyHelp);
  handing->add_option("RIGHTS", given->file, "From `grant` or `withdraw`")->required();
}

}  // namespace lockstep
