// Each command that changes the rights reads the present table, edits it and signs it anew. The
// table may be a running node's, or a file's, for those who keep the admitting key off the nodes.

#include "app/console/rights_commands.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "app/config/config.h"
#include "app/console/issue.h"
#include "app/keys/key_file.h"
#include "core/base/codec.h"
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
};

std::vector<ControlRecord> present_pages(const std::filesystem::path& target) {
  if (target.extension() != ".toml") {
    return exists(target) ? load_rights(target) : std::vector<ControlRecord>{};
  }
  const std::string answer = ask_node(read_config(target).state_dir, {.verb = Verb::kGetRights});
  return decode<std::vector<ControlRecord>>(bytes_of(answer)).value();
}

void edit_rights(const RightsArguments& given, const std::function<void(Rights&)>& edit) {
  const Authority authority = load_authority(given.admitting_key);
  const std::vector<ControlRecord> present = present_pages(given.target);
  const Credentials any_node = authority.admit("", Role::kEdge, {}, {}, {});
  if (!std::ranges::all_of(present, [&](const auto& page) { return page.is_genuine(any_node); })) {
    throw std::runtime_error("the present rights were not signed with this admitting key");
  }
  // Starting from nothing would cut every other site off.
  Rights rights = Rights::from_pages(present).value_or(Rights::open_to_all());
  edit(rights);
  const UtcTime version =
      present.empty() ? utc_now() : std::max(utc_now(), present.front().version + 1ns);
  const std::vector<ControlRecord> pages = rights.sign(authority, version);
  if (given.target.extension() == ".toml") {
    issue(read_config(given.target).state_dir, pages);
  } else {
    save_rights(given.target, pages);
    fmt::print(
        "Wrote {0}. It takes effect once you run, beside any running source or relay: lockstep "
        "rights NODE.toml {0}\n",
        given.target.string());
  }
  if (RightsIndex(rights).allows(NodeId{}, {}, std::nullopt)) {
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
  edit_rights(given, [&](Rights& rights) {
    for (const std::string& holder : given.members)
      rights.grant(given.name, holder, period_of(given));
  });
}

/// Whether a site, or a node, would have the feed by any grant.
bool still_has(const Rights& rights, const std::string& feed, const std::string& holder) {
  const auto site = std::ranges::find(rights.sites, holder, &Rights::Site::name);
  const RightsIndex index(rights);
  return std::ranges::any_of(
      site != rights.sites.end() ? site->nodes : std::vector{holder},
      [&](const std::string& node) { return index.allows(node_id(node), feed, std::nullopt); });
}

void withdraw(const RightsArguments& given) {
  edit_rights(given, [&](Rights& rights) {
    std::vector<std::string> unknown;
    for (const std::string& holder : given.members) {
      if (!rights.withdraw(given.name, holder)) unknown.push_back(holder);
    }
    for (const std::string& holder : given.members) {
      if (!still_has(rights, given.name, holder)) continue;
      throw std::runtime_error(
          fmt::format("nothing was changed, since {} would still have {} by a grant of '*', to "
                      "'*', or to its site or node; these are the others:\n{}",
                      holder, given.name, rights.listing()));
    }
    if (!unknown.empty()) {
      throw std::runtime_error(
          fmt::format("nothing was changed, since {} is not granted to {}; check the spelling",
                      given.name, fmt::join(unknown, ", ")));
    }
  });
}

void define_site(const RightsArguments& given) {
  edit_rights(given, [&](Rights& rights) {
    std::erase_if(rights.sites, [&](const Rights::Site& site) { return site.name == given.name; });
    rights.sites.push_back({given.name, given.members});
  });
}

void trust_clocks(const RightsArguments& given) {
  edit_rights(given, [&](Rights& rights) {
    std::erase_if(rights.trusted_clocks, [&](const Rights::TrustedClock& clock) {
      return clock.region == given.name || std::ranges::count(given.members, clock.node) > 0;
    });
    for (const std::string& node : given.members)
      rights.trusted_clocks.push_back({node, given.name});
  });
}

void hand_over(const RightsArguments& given) {
  const Config config = read_config(given.target);
  issue(config.state_dir, load_rights(given.file, config.credentials));
}

}  // namespace

void add_rights_commands(CLI::App& app) {
  const auto given = std::make_shared<RightsArguments>();
  const auto add = [&](const char* name, const char* description,
                       void (*run)(const RightsArguments&)) {
    return app.add_subcommand(name, description)->group("Rights")->callback([given, run] {
      run(*given);
    });
  };
  const auto add_edit = [&](CLI::App* command, const char* name, const char* members,
                            bool takes_every) {
    const auto check = [takes_every](const std::string& text) {
      return is_valid_name(text) || (takes_every && text == kEvery)
                 ? ""
                 : fmt::format("a name has {}", kNameRule);
    };
    const char* help = takes_every ? "A name, or '*' for all" : "A name";
    command->add_option("ADMITTING-KEY", given->admitting_key, "From `keys new`")->required();
    command->add_option("WHERE", given->target, "A running node's NODE.toml, or a rights file")
        ->required();
    command->add_option(name, given->name, help)->required()->check(check);
    command->add_option(members, given->members, help)->required()->check(check);
    return command;
  };
  const auto check_date = [](const std::string& text) {
    return parse_utc(text) ? "" : "write a date in UTC, as 2027-06-14T19:00";
  };

  CLI::App* granting =
      add_edit(add("grant", "Give sites or edges a feed", grant), "FEED", "HOLDER", true);
  granting->add_option("--from", given->from, "In UTC, as 2027-06-14T19:00")->check(check_date);
  granting->add_option("--until", given->until, "Likewise")->check(check_date);
  add_edit(add("withdraw", "Take a feed from sites or edges", withdraw), "FEED", "HOLDER", true);
  add_edit(add("site", "Say which edges are the hosts of a site", define_site), "SITE", "EDGE",
           false);
  add_edit(add("trust", "Say which hosts of a region have a trusted clock", trust_clocks), "REGION",
           "NODE", false);
  CLI::App* handing = add("rights", "Put a rights file into force", hand_over);
  handing->add_option("NODE.toml", given->target, "A running node's file")->required();
  handing->add_option("RIGHTS", given->file, "From `grant` or `withdraw`")->required();
}

}  // namespace lockstep
