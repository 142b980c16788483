#include "app/console/switch_command.h"

#include <CLI/CLI.hpp>

#include "app/console/log_client.h"
#include "app/keys/key_file.h"
#include "core/base/utc_text.h"
#include "core/control/switches.h"

namespace lockstep {
namespace {

struct SwitchArguments {
  std::string key;
  std::string where;
  std::string at;
  SwitchOrder order;
};

void give_switch(SwitchArguments given) {
  given.order.at = parse_utc(given.at);
  const Signer signer = load_signer(given.key);
  const std::unique_ptr<ServerDesk> desk = desk_at(given.where, given.key);
  LogClient client(*desk, checker_for(signer));
  tell(client.decide(
      signer, [&] { return change_of_switch(client.log().facts(), given.order, client.date()); }));
}

}  // namespace

void add_switch_command(CLI::App& app) {
  const auto given = std::make_shared<SwitchArguments>();
  CLI::App* command =
      app.add_subcommand("switch", "Change some sites' channel to a feed, all on the same frame");
  command->group("Rights")->callback([given] { give_switch(*given); });
  command->add_option("ADMITTING-KEY", given->key, "Or an operator's key")->required();
  command->add_option("WHERE", given->where, "A running node's NODE.toml, or a server's HOST:PORT")
      ->required();
  command->add_option("FEED", given->order.feed, "The feed to change to")->required();
  command->add_option("SITES", given->order.holders, "Groups, regions, sites or edges, or '*'")
      ->required();
  command->add_option("--at", given->at, "In UTC, as 2027-06-14T19:00; by default in 5 s")
      ->check([](const std::string& text) {
        return parse_utc(text) ? "" : "write a date in UTC, as 2027-06-14T19:00";
      });
  command->add_flag("--cancel", given->order.cancels, "Take back such switches that are to come");
}

}  // namespace lockstep
