// Each command that changes the rights reads the present table, edits it and signs it anew. The
// table may be a running node's, or a file's, for those who keep the admitting key off the nodes.
//
// No command changes a right that it does not name. If it would, it lists those and stops, unless
// it is forced.

#include "app/console/rights_commands.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "app/config/config.h"
#include "app/console/issue.h"
#include "app/console/rights_order.h"
#include "app/keys/key_file.h"
#include "app/plan/names.h"
#include "app/plan/rights_change.h"
#include "app/plan/rollout.h"
#include "core/base/utc_text.h"
#include "core/control/rights.h"
#include "os/net/os_clock.h"

namespace lockstep {
namespace {

struct RightsArguments {
  std::string admitting_key;
  std::filesystem::path target;
  /// A feed's, a site's or a region's.
  std::string name;
  std::vector<std::string> members;
  std::string from;
  std::string until;
  std::filesystem::path file;
  bool is_forced = false;
};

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
  const auto nearest = nearest_word(name, {known.begin(), known.end()});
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
  if (std::ranges::count(rights.sites, holder, &Rights::Site::name) > 0) return;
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

std::vector<ControlRecord> present_pages(const std::filesystem::path& target) {
  if (target.extension() != ".toml") {
    return exists(target) ? without_overruling(load_rights(target)) : std::vector<ControlRecord>{};
  }
  return ask_for_rights(read_config(target).state_dir);
}

class LocalDesk final : public RightsDesk {
 public:
  explicit LocalDesk(std::filesystem::path state_dir) : state_dir_(std::move(state_dir)) {}

  std::vector<ControlRecord> rights() override { return ask_for_rights(state_dir_); }
  UtcTime date() override {
    return date_for_rights(utc_now(), [this] {
      // No control is like this one, so its version is the date alone.
      const ControlRecord of_nobody{.kind = RecordKind::kPin};
      return ask_node_for<UtcTime>(state_dir_, {.verb = Verb::kGetVersion, .records = {of_nobody}});
    });
  }
  Progress hand_in(const std::vector<ControlRecord>& pages, Wait wait) override {
    if (wait == Wait::kNotAtAll) {
      ask_node(state_dir_, {.verb = Verb::kIssue, .records = pages});
      return {};
    }
    outcome = wait == Wait::kForAll ? lockstep::hand_in(state_dir_, pages)
                                    : hand_to_source(state_dir_, pages);
    return outcome.progress;
  }

  /// Of the last table that was waited for.
  Outcome outcome;

 private:
  std::filesystem::path state_dir_;
};

using Edit = std::function<void(Rights&, Rights::Named&)>;

void edit_rights(const RightsArguments& given, const Edit& edit) {
  const Signer signer = load_signer(given.admitting_key);
  std::vector<ControlRecord> present = present_pages(given.target);
  if (present.empty()) present = planned_rights(given.admitting_key);
  const Credentials any_node = checker_for(signer);
  if (!std::ranges::all_of(present, [&](const auto& page) { return page.is_genuine(any_node); })) {
    throw std::runtime_error("the present rights were not signed with this admitting key");
  }
  // Starting from nothing would cut every other site off.
  Rights rights = Rights::from_pages(present).value_or(Rights::open_to_all());
  Rights::Named named;
  edit(rights, named);
  if (given.target.extension() == ".toml") {
    LocalDesk desk(read_config(given.target).state_dir);
    desk.outcome.progress = order_rights(desk, signer, present, rights, named);
    desk.outcome.tell();
  } else {
    save_rights(given.target, rights.sign_after(present, signer, utc_now(),
                                                Rights::Others::kMayBeOverruled, named));
    fmt::print(
        "Wrote {0}. It takes effect once you run, beside any running source or relay: lockstep "
        "rights NODE.toml {0}\n",
        given.target.string());
  }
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

void grant(const RightsArguments& given) {
  edit_rights(given, [&](Rights& rights, Rights::Named& named) {
    const Rights::Match* match = rights.find_match(given.name);
    if (match == nullptr) check_name(given, "feed or match", given.name, rights.feeds);
    if (match != nullptr && period_of(given) != Period{}) {
      throw std::runtime_error("a match has its own times; name a feed to give others");
    }
    const Period period = match != nullptr ? match->right() : period_of(given);
    for (const std::string& holder : given.members) {
      resolve_holder(given, rights, holder);
      for (const std::string& feed : match != nullptr ? match->feeds : std::vector{given.name}) {
        rights.grant(feed, holder, period);
        named.granted.push_back({feed, {holder}, period});
      }
    }
  });
}

bool is_granted(const Rights& rights, const Rights::Match& match, const std::string& holder) {
  return std::ranges::all_of(match.feeds, [&](const std::string& feed) {
    return std::ranges::any_of(rights.grants, [&](const Rights::Grant& held) {
      return held.feed == feed && held.period == match.right() && held.names(holder);
    });
  });
}

/// Takes back what was granted as that match, and leaves the same feeds' other matches.
void withdraw_match(const RightsArguments& given, const Rights::Match& match, Rights& rights) {
  for (const std::string& holder : given.members) {
    // A grant does not say which match it came from.
    std::string losses;
    for (const Rights::Match& other : rights.matches) {
      if (other.name != match.name && other.period == match.period &&
          std::ranges::find_first_of(other.feeds, match.feeds) != other.feeds.end() &&
          is_granted(rights, other, holder)) {
        losses += fmt::format("  {} would lose a feed of {}\n", holder, other.name);
      }
    }
    refuse_unless_forced(given, "another match shares a feed and its times", losses);
    size_t removed = 0;
    for (Rights::Grant& held : rights.grants) {
      if (held.period == match.right() && contains(match.feeds, held.feed)) {
        removed += held.take_out(holder);
      }
    }
    const auto still_has_it = [&](const std::string& feed) {
      return rights.leaves_some_of({feed, {holder}, match.own_time()});
    };
    if (removed == 0 || std::ranges::any_of(match.feeds, still_has_it)) {
      throw std::runtime_error(fmt::format(
          "nothing was changed, since {} is not granted to {} by that name alone; the rest is:\n{}",
          match.name, holder, rights.listing()));
    }
  }
  rights.tidy_grants();
}

void withdraw(const RightsArguments& given) {
  edit_rights(given, [&](Rights& rights, Rights::Named& named) {
    if (const auto* match = rights.find_match(given.name)) {
      for (const std::string& feed : match->feeds) {
        named.withdrawn.push_back({feed, given.members, match->own_time()});
      }
      return withdraw_match(given, *match, rights);
    }
    named.withdrawn = {{given.name, given.members}};
    std::vector<std::string> unknown;
    for (const std::string& holder : given.members) {
      if (!rights.withdraw(given.name, holder)) unknown.push_back(holder);
    }
    for (const std::string& holder : given.members) {
      if (!rights.leaves_some_of({given.name, {holder}})) continue;
      throw std::runtime_error(
          fmt::format("nothing was changed, since {} would still have {} by a grant of '*', to "
                      "'*', or to its site or node; these are the others:\n{}",
                      holder, given.name == kEvery ? "some feed" : given.name, rights.listing()));
    }
    if (!unknown.empty()) {
      throw std::runtime_error(
          fmt::format("nothing was changed, since {} is not granted to {}; check the spelling",
                      given.name, fmt::join(unknown, ", ")));
    }
  });
}

void define_site(const RightsArguments& given) {
  edit_rights(given, [&](Rights& rights, Rights::Named& named) {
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
    named.sites = {rights.sites.back()};
    std::vector<RightChange> changes = changes_between(before, rights);
    std::erase_if(changes,
                  [&](const auto& change) { return contains(given.members, change.edge); });
    refuse_unless_forced(given, "it would change the rights of other edges", describe(changes));
  });
}

void trust_clocks(const RightsArguments& given) {
  edit_rights(given, [&](Rights& rights, Rights::Named& named) {
    check_name(given, "region", given.name, all_of(rights, &Rights::Host::region, std::nullopt));
    for (const std::string& node : given.members) {
      check_name(given, "host", node, all_of(rights, &Rights::Host::name, std::nullopt));
    }
    std::erase_if(rights.trusted_clocks, [&](const Rights::TrustedClock& clock) {
      return clock.region == given.name || std::ranges::count(given.members, clock.node) > 0;
    });
    for (const std::string& node : given.members) {
      rights.trusted_clocks.push_back({node, given.name});
      named.trusted_clocks.push_back({node, given.name});
    }
  });
}

void hand_over(const RightsArguments& given) {
  const Config config = read_config(given.target);
  const std::vector<ControlRecord> pages = load_rights(given.file, config.credentials);
  // A command's table counts as failed until a source has it. A file's cannot be signed anew, and
  // would undo what is confirmed while this node is cut off.
  if (!await_source(config.state_dir)) {
    throw std::runtime_error(
        "nothing was changed, since no source answers this node; run this beside a source that "
        "is linked to others, or again once one answers");
  }
  std::vector<ControlRecord> running;
  try {
    running = present_pages(given.target);
  } catch (const std::runtime_error&) {
    if (!given.is_forced) throw;
  }
  const FiledRights filed = FiledRights::of(running, pages);
  if (filed.kind == FiledRights::Kind::kUnforeseen) {
    refuse_unless_forced(given,
                         "the file was not made from the rights in force, and would change them",
                         filed.changes);
  } else if (filed.kind != FiledRights::Kind::kSuccessor && running.front() != pages.front()) {
    throw std::runtime_error(
        "nothing was changed, since this node holds rights that have replaced the file's");
  }
  Outcome outcome = hand_in(config.state_dir, given.is_forced ? pages : without_overruling(pages));
  check_effect(ask_for_rights(config.state_dir), pages, {}, outcome.progress);
  outcome.tell();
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
    const char* help = takes_every ? "A name, or '*' for all" : "A name";
    command->add_option("ADMITTING-KEY", given->admitting_key, "Or an operator's key")->required();
    command->add_option("WHERE", given->target, "A running node's NODE.toml, or a rights file")
        ->required();
    command->add_option(name, given->name, help)->required()->check(check);
    command->add_option(members, given->members, help)->required()->check(check);
    return command;
  };
  const auto check_date = [](const std::string& text) {
    return parse_utc(text) ? "" : "write a date in UTC, as 2027-06-14T19:00";
  };

  CLI::App* granting = add_edit(add("grant", "Give sites or edges a feed or a match", grant),
                                "FEED", "HOLDER", true);
  granting->add_option("--from", given->from, "In UTC, as 2027-06-14T19:00")->check(check_date);
  granting->add_option("--until", given->until, "Likewise")->check(check_date);
  add_edit(add("withdraw", "Take a feed or a match from sites or edges", withdraw), "FEED",
           "HOLDER", true);
  add_edit(add("site", "Say which edges are the hosts of a site", define_site), "SITE", "EDGE",
           false);
  add_edit(add("trust", "Say which hosts of a region have a trusted clock", trust_clocks), "REGION",
           "NODE", false);
  CLI::App* handing = add("rights", "Put a rights file into force", hand_over);
  handing->add_option("NODE.toml", given->target, "A running node's file")->required();
  handing->add_option("RIGHTS", given->file, "From `grant` or `withdraw`")->required();
}

}  // namespace lockstep
