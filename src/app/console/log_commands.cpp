#include "app/console/log_commands.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "app/config/config.h"
#include "app/console/log_client.h"
#include "app/keys/key_file.h"

namespace lockstep {
namespace {

struct LogArguments {
  std::string where;
  std::string key;
  bool renews = false;
  std::vector<std::string> lost;

  [[nodiscard]] Credentials any_key() const {
    return key.empty() ? read_config(where).credentials : checker_for(load_signer(key));
  }
};

/// An author's words must not steer the reader's terminal.
std::string on_one_line(std::string text) {
  std::ranges::replace_if(
      text, [](unsigned char letter) { return std::iscntrl(letter) != 0; }, ' ');
  return text;
}

void print_history(const LogArguments& given) {
  const std::unique_ptr<ServerDesk> desk = desk_at(given.where, given.key);
  LogClient client(*desk, given.any_key());
  client.read(DeskRequest::Kind::kRead);
  if (client.log().entries().empty()) fmt::print("Nothing has been decided yet.\n");
  for (const SignedEntry& entry : client.log().entries()) {
    const Change change = unpack<Change>(entry.change).value_or(Change{});
    fmt::print("{}  {}  {}: {}\n", entry.position().index, date_text(change.date),
               entry.signed_by(), on_one_line(change.summary));
  }
}

void renew_keepers(const LogArguments& given, LogClient& client) {
  tell(client.renew(load_authority(given.key), [] { return Change{}; }, given.lost));
  fmt::print(
      "It begins with what that server had in force. A change that only servers which it cannot "
      "reach have is lost; check `lockstep controls`.\n");
}

void show_keepers(const LogArguments& given) {
  const std::unique_ptr<ServerDesk> desk = desk_at(given.where, given.key);
  LogClient client(*desk, given.any_key());
  if (given.renews) return renew_keepers(given, client);
  client.read(DeskRequest::Kind::kRead);
  if (client.log().keepers().empty()) {
    return fmt::print(
        "The log has no keepers yet. The first command that changes anything chooses them.\n");
  }
  fmt::print("The log is kept by {}.\n", names_of(client.log().keepers()));
  std::ignore = std::fflush(stdout);
  const Outcome outcome =
      desk->ask({.kind = DeskRequest::Kind::kSettle, .have = client.log().position()}).outcome;
  if (outcome.kind != Outcome::Kind::kDone)
    throw std::runtime_error("no change can be made here: " + outcome.reason);
  fmt::print("Most of them answer, so changes can be made.\n");
}

}  // namespace

void add_log_commands(CLI::App& app) {
  const auto given = std::make_shared<LogArguments>();
  const auto add = [&](const char* name, const char* description,
                       void (*run)(const LogArguments&)) {
    CLI::App* command = app.add_subcommand(name, description)->group("Beside a running node");
    command->add_option("NODE.toml", given->where, kWhereHelp)->required();
    command->add_option("--key", given->key, kKeyHelp);
    return command->callback([given, run] { run(*given); });
  };
  add("history", "List the log of decisions, with each one's author", print_history);
  CLI::App* keepers =
      add("keepers", "Say which servers keep the log, and whether they can vote", show_keepers);
  keepers
      ->add_flag("--renew", given->renews,
                 "With the admitting key: choose new ones, if most are lost for good")
      ->needs("--key");
  keepers->add_option("--lost", given->lost, "The servers to give up, with whatever only they have")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->needs("--renew");
}

}  // namespace lockstep
