// Each command that changes the rights reads the present table and edits it. For a running set the
// difference becomes an entry of the log. Those who keep the admitting key off the network name a
// rights file instead, which is then signed anew.

#include "app/console/rights_commands.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "app/console/orders.h"
#include "app/console/rights_edits.h"
#include "app/keys/key_file.h"
#include "app/plan/rollout.h"
#include "core/base/taker_name.h"
#include "core/base/utc_text.h"
#include "os/net/os_clock.h"

namespace lockstep {
namespace {

struct RightsArguments : RightsOrder {
  std::string admitting_key;
  std::string target;
  std::string from;
  std::string until;
  std::filesystem::path file;
};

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

Rights edit_running(const RightsArguments& given, const Signer& signer, RightsEditor editor,
                    const RightsOrder& order) {
  const std::unique_ptr<ServerDesk> desk = desk_at(given.target, given.admitting_key);
  LogClient client(*desk, checker_for(signer));
  Rights rights;
  tell(client.decide(signer, [&] {
    // A set whose servers were given no file yet starts from the plan beside the key.
    const std::vector<FiledTable> planned = client.log().facts().contains(fact::kPlan)
                                                ? std::vector<FiledTable>{}
                                                : planned_rights(given.admitting_key).as_previous();
    return change_of_rights(client, name_of(signer), editor, order, planned, rights);
  }));
  return rights;
}

Period period_of(const RightsArguments& given) {
  Period period;
  if (!given.from.empty()) period.from = parse_utc(given.from).value();
  if (!given.until.empty()) period.until = parse_utc(given.until).value();
  if (period.until <= period.from) throw std::runtime_error("--until must be after --from");
  return period;
}

template <RightsEditor Editor>
void edit_rights(const RightsArguments& given) {
  RightsOrder order = static_cast<const RightsOrder&>(given);
  order.period = period_of(given);
  order.date = utc_now();
  order.note = [](const std::string& lines) { fmt::print("{}", lines); };
  const RightsEdit edit = [&order](Rights& table) {
    mind_unserved_takers(order, table);
    return Editor(order, table);
  };
  const Signer signer = load_signer(given.admitting_key);
  const Rights rights = names_a_node(given.target) ? edit_running(given, signer, Editor, order)
                                                   : edit_file(given, signer, edit);
  fmt::print("{}", warning_of_open_rights(rights));
}

void hand_over(const RightsArguments& given) {
  const std::unique_ptr<ServerDesk> desk = desk_at(given.target, given.admitting_key);
  const RightsFile file = load_rights(given.file);
  // Only a server on this machine can tell whether the command still waits, so no other may sign.
  if (dynamic_cast<LocalDesk*>(desk.get()) != nullptr) {
    return tell(
        desk->ask({.kind = DeskRequest::Kind::kFile, .file = file, .is_forced = given.is_forced}));
  }
  const Signer signer = load_signer(given.admitting_key);
  LogClient client(*desk, checker_for(signer));
  try {
    tell(client.decide(signer, [&] {
      Change change = change_of_file(client.log(), file, given.is_forced);
      // The entry then only shows that the keepers have stored the file.
      if (is_in_force(file, client.log().facts())) change.document.clear();
      return change;
    }));
  } catch (const RefusedChange& refusal) {
    tell({.outcome = {Outcome::Kind::kRefused, refusal.what()}});
  }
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
    const auto check_member = [check, is_site = command->get_name() ==
                                                "site"](const std::string& text) -> std::string {
      if (!is_site || !is_taker(text)) return check(text);
      return std::max<std::string>(check(std::string(site_of_taker(text))),
                                   check(std::string(carrier_of(text))));
    };
    command->add_option(members, given->members, help)->required()->check(check_member);
    return command;
  };
  const auto check_date = [](const std::string& text) {
    return parse_utc(text) ? "" : "write a date in UTC, as 2027-06-14T19:00";
  };

  CLI::App* granting = add_edit(
      add("grant", "Give groups, sites or edges feeds or matches", edit_rights<grant_rights>),
      "FEED", "HOLDER", true);
  granting->add_option("--from", given->from, "In UTC, as 2027-06-14T19:00")->check(check_date);
  granting->add_option("--until", given->until, "Likewise")->check(check_date);
  add_edit(
      add("withdraw", "Take a feed or a match from sites or edges", edit_rights<withdraw_rights>),
      "FEED", "HOLDER", true)
      ->add_flag("--keep-matches", given->keeps_matches, "Take only the grants that name the feed");
  add_edit(add("site", "Say which edges are the hosts of a site", edit_rights<define_site>), "SITE",
           "EDGE", false);
  add_edit(add("group", "Put sites or edges into a group, which may hold rights",
               edit_rights<define_group>),
           "GROUP", "MEMBER", false)
      ->add_flag("--remove", given->removes, "Take them out of it");
  add_edit(
      add("trust", "Say which hosts of a region have a trusted clock", edit_rights<trust_clocks>),
      "REGION", "NODE", false);
  CLI::App* handing = add("rights", "Put a rights file into force", hand_over);
  handing->add_option("WHERE", given->target, kWhereHelp)->required();
  handing->add_option("--key", given->admitting_key, kKeyHelp);
  handing->add_option("RIGHTS", given->file, "From `grant` or `withdraw`")->required();
}

}  // namespace lockstep
