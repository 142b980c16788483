#include "app/console/commands.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "app/config/config.h"
#include "app/config/units.h"
#include "app/console/issue.h"
#include "app/console/rights_commands.h"
#include "app/keys/key_file.h"

namespace lockstep {
namespace {

struct Arguments {
  std::string node_file;
  std::string subject;
  std::string relay;
  std::string value;
  std::string feed;
  std::string admitting_key;

  [[nodiscard]] std::filesystem::path state_dir() const { return read_config(node_file).state_dir; }
};

void issue_control(const Arguments& given, ControlRecord control) {
  if (!given.admitting_key.empty()) {
    const Signer signer = load_signer(given.admitting_key);
    control.version =
        ask_node_for<UtcTime>(given.state_dir(), {.verb = Verb::kGetVersion, .records = {control}});
    control.sign_as(signer);
  }
  issue(given.state_dir(), {control}, given.feed);
}

ControlRecord latency_record(const std::string& text) {
  if (text == "default") return {.kind = RecordKind::kLatency, .in_force = false};
  const std::optional<Duration> latency = parse_duration(text);
  if (!latency || *latency < kMinLatency || *latency > kMaxLatency) {
    throw std::runtime_error(
        fmt::format("the latency needs a unit, as in 1500ms, and lies between {} ms and {} s; "
                    "`default` returns to the source's file",
                    to_ms(kMinLatency), to_seconds(kMaxLatency)));
  }
  return {.kind = RecordKind::kLatency, .latency = *latency};
}

class CommandSet {
 public:
  explicit CommandSet(CLI::App& app) : app_(app) {}

  CLI::App* add(const char* name, const char* description, const char* file,
                std::function<void(const Arguments&)> run) {
    CLI::App* command = app_.add_subcommand(name, description)->group("Beside a running node");
    command->add_option(file, arguments_->node_file, "The running node's file")->required();
    return command->callback([arguments = arguments_, run = std::move(run)] { run(*arguments); });
  }

  /// `subject` labels the name that the control is about, if there is one.
  CLI::App* add_control(const char* name, const char* description, RecordKind kind, bool in_force,
                        const char* subject = nullptr) {
    CLI::App* command = add(name, description, "SOURCE.toml", [=](const Arguments& given) {
      issue_control(
          given,
          {.kind = kind, .subject = given.subject, .in_force = in_force, .argument = given.relay});
    });
    if (subject != nullptr) add_name(command, subject, arguments_->subject);
    return add_scope(command);
  }

  CLI::App* add_scope(CLI::App* command) {
    command
        ->add_option("--feed", arguments_->feed,
                     "For this feed alone, and not for each of the source's")
        ->excludes(command
                       ->add_option("--all-feeds", arguments_->admitting_key,
                                    "For every feed of the set, beside any node")
                       ->type_name("ADMITTING-KEY"));
    return command;
  }

  void add_request(const char* name, const char* description, Verb verb, const char* if_silent) {
    add(name, description, "NODE.toml", [=](const Arguments& given) {
      const std::string answer = ask_node(given.state_dir(), {.verb = verb});
      fmt::print("{}{}", answer.empty() ? if_silent : answer, answer.ends_with('\n') ? "" : "\n");
    });
  }

  static void add_name(CLI::App* command, const char* label, std::string& name) {
    command->add_option(label, name, "Its name")->required()->check([](const std::string& text) {
      return is_valid_name(text) ? "" : fmt::format("a name has {}", kNameRule);
    });
  }

  Arguments& arguments() { return *arguments_; }

 private:
  CLI::App& app_;
  std::shared_ptr<Arguments> arguments_ = std::make_shared<Arguments>();
};

}  // namespace

void add_control_commands(CLI::App& app) {
  CommandSet set(app);
  CommandSet::add_name(set.add_control("pin", "Keep an edge on one relay while that relay works",
                                       RecordKind::kPin, true, "EDGE"),
                       "RELAY", set.arguments().relay);
  set.add_control("unpin", "Let an edge choose its relay again", RecordKind::kPin, false, "EDGE");
  set.add_control("ban", "Have nodes use a relay only as a last resort", RecordKind::kBan, true,
                  "RELAY");
  set.add_control("unban", "Let nodes use a relay again", RecordKind::kBan, false, "RELAY");
  set.add_scope(
         set.add("latency", "Change the latency at all sites, at one frame", "SOURCE.toml",
                 [](const Arguments& given) { issue_control(given, latency_record(given.value)); }))
      ->add_option("LATENCY", set.arguments().value, "Such as 1500ms, or `default`")
      ->required();
  set.add_control("off-air", "Quiet the alarms between matches", RecordKind::kOffAir, true);
  set.add_control("on-air", "Arm the alarms again", RecordKind::kOffAir, false);
  set.add("revoke", "Shut a node out of the running cluster", "NODE.toml",
          [](const Arguments& given) { issue(given.state_dir(), {load_revocation(given.value)}); })
      ->add_option("REVOCATION", set.arguments().value, "A file from `keys revoke`")
      ->required();
  add_rights_commands(app);
  set.add_request("controls", "List the controls, revocations and rights in force", Verb::kList,
                  "No control or revocation is in force.");
  set.add_request("reload", "Read a node's file and key again", Verb::kReload, "Reloaded.");
  set.add_request("drain", "Hand a relay's children over to others", Verb::kDrain, "Draining.");
}

}  // namespace lockstep
