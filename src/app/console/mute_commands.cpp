#include "app/console/mute_commands.h"

#include <CLI/CLI.hpp>

#include "app/console/orders.h"
#include "app/keys/key_file.h"
#include "core/control/mutes.h"

namespace lockstep {
namespace {

struct MuteArguments {
  std::string where;
  std::string key;
  std::vector<std::string> names;
  std::optional<std::string> length;
};

void give_mute(const MuteArguments& given) {
  const MuteOrder order{given.names,
                        given.length ? std::optional(length_of(*given.length)) : std::nullopt};
  const Signer signer = load_signer(given.key);
  const std::unique_ptr<ServerDesk> desk = desk_at(given.where, given.key);
  LogClient client(*desk, checker_for(signer));
  tell(client.decide(signer, [&] {
    return change_of_mute(client.log().facts(), order, client.date(), name_of(signer));
  }));
}

}  // namespace

void add_mute_commands(CLI::App& app) {
  const auto given = std::make_shared<MuteArguments>();
  const auto add = [&](const char* name, const char* description) {
    CLI::App* command = app.add_subcommand(name, description);
    command->group("Beside a running node")->callback([given] { give_mute(*given); });
    command->add_option("NODE.toml", given->where, kWhereHelp)->required();
    command->add_option("SITES", given->names, "Sites or hosts")->required();
    command->add_option("--key", given->key, kKeyHelp)->required();
    return command;
  };
  add("mute", "Quiet the alarms of some sites or hosts for a time")
      ->add_option("--for", given->length, "Such as 2h")
      ->required();
  add("unmute", "Arm their alarms again");
}

}  // namespace lockstep
