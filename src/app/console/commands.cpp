#include "app/console/commands.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "app/config/config.h"
#include "app/console/log_commands.h"
#include "app/console/mute_commands.h"
#include "app/console/orders.h"
#include "app/console/rights_commands.h"
#include "app/console/switch_command.h"
#include "app/keys/key_file.h"
#include "core/base/utc_text.h"
#include "core/control/decisions.h"

namespace lockstep {
namespace {

struct Arguments {
  std::string node_file;
  std::string subject;
  std::string relay;
  std::string value;
  std::string feed;
  std::string admitting_key;
  std::string until;
  std::string length;
  std::uint64_t undo_since = 0;
  bool is_forced = false;

  [[nodiscard]] std::filesystem::path state_dir() const { return read_config(node_file).state_dir; }
};

class CommandLine final : public OrderChannel {
 public:
  explicit CommandLine(const Arguments& given) : given_(given) {}

  std::string ask_beside(Verb verb, const DeskRequest& request) override {
    return is_node_file(given_.node_file) ? ask_node(given_.state_dir(), {verb, request}) : "";
  }

  /// Without a key the source signs it. With one, this command does.
  DeskAnswer decide(const DeskRequest& request, const Drafter& draft) override {
    if (given_.admitting_key.empty())
      return desk_at(given_.node_file, given_.admitting_key)->ask(request);
    const Signer signer = load_signer(given_.admitting_key);
    desk_ = desk_at(given_.node_file, given_.admitting_key);
    client_.emplace(*desk_, checker_for(signer));
    return client_->decide(signer, [&] { return draft(*client_, name_of(signer)); });
  }

  /// A source that signs a latency has judged it for its own feeds, which are all that it is for.
  std::string check_latency(const DeskRequest& order) override {
    const std::string failure = ask_beside(Verb::kCheck, order);
    return failure.empty() && client_ ? disobedience_seen_at(*desk_, *client_, order) : failure;
  }

 private:
  const Arguments& given_;
  /// Those of the last decision that this command has signed.
  std::unique_ptr<ServerDesk> desk_;
  std::optional<LogClient> client_;
};

void issue_control(const Arguments& given, const ControlRecord& control) {
  DeskRequest request{.kind = DeskRequest::Kind::kControl,
                      .is_forced = given.is_forced,
                      .records = {control},
                      .name = given.feed};
  if (!given.length.empty()) request.length = length_of(given.length);
  if (!given.until.empty()) request.until = parse_utc(given.until);
  const auto [answer, advice] = CommandLine(given).give_control(request);
  tell(answer);
  fmt::print("{}", advice);
}

void set_slate(const Arguments& given) {
  issue_control(given, {.kind = RecordKind::kSlateOn, .in_force = given.value == "on"});
}

void move_end(const Arguments& given) {
  const auto more = given.length.empty() ? std::nullopt : std::optional(length_of(given.length));
  tell(CommandLine(given).move_end(given.subject, more, parse_utc(given.until), given.is_forced),
       more ? "a repeat would add the length twice, so to be sure, name the new end with --until "
              "in its place"
            : kRunAgain);
}

void extend(const Arguments& given) {
  if (given.length.empty() && given.until.empty()) throw CLI::RequiredError("LENGTH");
  move_end(given);
}

std::string check_date(const std::string& text) {
  return parse_utc(text) ? "" : "write a date in UTC, as 2027-06-14T19:00";
}

void revoke(const Arguments& given) {
  const DeskRequest request{.kind = DeskRequest::Kind::kRevoke,
                            .records = {load_revocation(given.value)}};
  CommandLine line(given);
  const std::string advice = line.ask_beside(Verb::kAdvise, request);
  // An edge takes a revocation too.
  DeskAnswer answer =
      desk_at(given.node_file, is_node_file(given.node_file) ? "" : given.admitting_key)
          ->ask(request);
  answer.summary = describe(request.records.front());
  tell(answer);
  fmt::print("{}", advice);
  if (given.undo_since == 0) return;
  tell(line.undo(checker_for(load_signer(given.admitting_key)), request.records.front().subject,
                 given.undo_since));
}

void list_controls(const Arguments& given) {
  std::string lines = CommandLine(given).ask_beside(Verb::kList, {});
  if (!is_node_file(given.node_file)) {
    const std::unique_ptr<ServerDesk> desk = desk_at(given.node_file, given.admitting_key);
    LogClient client(*desk, checker_for(load_signer(given.admitting_key)));
    for (const ControlRecord& record : client.read(DeskRequest::Kind::kRead).revocations)
      lines += describe(record) + '\n';
    lines += Decisions(client.log().position(), client.log().facts())
                 .listing([&](const std::string& /*feed*/) { return client.date(); });
  }
  fmt::print("{}", lines.empty() ? "No control or revocation is in force.\n" : lines);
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

  /// One that may also name a server by its address.
  CLI::App* add_remote(const char* name, const char* description, const char* file,
                       std::function<void(const Arguments&)> run) {
    CLI::App* command = add(name, description, file, std::move(run));
    command->get_option(file)->description(kWhereHelp);
    command->add_option("--key", arguments_->admitting_key, kKeyHelp);
    return command;
  }

  /// `subject` labels the name that the control is about, if there is one.
  CLI::App* add_control(const char* name, const char* description, RecordKind kind, bool in_force,
                        const char* subject = nullptr) {
    CLI::App* command = add_remote(name, description, "SOURCE.toml", [=](const Arguments& given) {
      issue_control(
          given,
          {.kind = kind, .subject = given.subject, .in_force = in_force, .argument = given.relay});
    });
    if (subject != nullptr) {
      add_name(command, subject, arguments_->subject);
      command->add_flag("--force", arguments_->is_forced, "Even if the plan lacks a name");
    }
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
  set
      .add_scope(set.add_remote(
          "latency", "Change the latency at all sites, at one frame", "SOURCE.toml",
          [](const Arguments& given) { issue_control(given, latency_record(given.value)); }))
      ->add_option("LATENCY", set.arguments().value, "Such as 1500ms, or `default`")
      ->required();
  Arguments& arguments = set.arguments();
  set.add_scope(set.add_remote("slate", "Cut a feed to its slate, or back", "NODE.toml", set_slate))
      ->add_option("STATE", arguments.value, "When off, it still goes up if the input fails")
      ->required()
      ->check(CLI::IsMember({"on", "off"}));
  CLI::App* resting =
      set.add_control("off-air", "Quiet the alarms until the next match, or a stated end",
                      RecordKind::kOffAir, true);
  resting->add_option("--until", arguments.until, "In UTC, as 2027-06-14T19:00")
      ->check(check_date)
      ->excludes(resting->add_option("--for", arguments.length, "Such as 15m"));
  set.add_control("on-air", "Arm the alarms again", RecordKind::kOffAir, false);
  CLI::App* extending = set.add_remote(
      "extend", "Put off a match's end, with its rights, alarms and report", "NODE.toml", extend);
  CommandSet::add_name(extending, "MATCH", arguments.subject);
  extending->add_option("LENGTH", arguments.length, "Such as 30m")
      ->excludes(extending
                     ->add_option("--until", arguments.until,
                                  "Or the new end in UTC, which is safe to repeat")
                     ->check(check_date))
      ->check([](const std::string& text) {
        return text.empty() ? "write a length, such as 30m" : "";
      });
  extending->add_flag("--force", arguments.is_forced,
                      "Even if sites then get part of another match on the same feed");
  CommandSet::add_name(set.add_remote("end", "End a match now", "NODE.toml", move_end), "MATCH",
                       arguments.subject);
  CLI::App* revoking = set.add_remote("revoke", "Shut a node or an operator out of the running set",
                                      "NODE.toml", revoke);
  revoking
      ->add_option("--undo-since", arguments.undo_since,
                   "Also revert what that name has changed from this entry on; see `history`")
      ->type_name("ENTRY")
      ->check(CLI::PositiveNumber)
      ->needs("--key");
  revoking->add_option("REVOCATION", set.arguments().value, "A file from `keys revoke`")
      ->required();
  add_rights_commands(app);
  add_log_commands(app);
  add_switch_command(app);
  add_mute_commands(app);
  set.add_remote("controls", "List the controls, revocations and rights in force", "NODE.toml",
                 list_controls);
  set.add("take-lease", "Have a source sign without the lease, if the other is surely not on air",
          "SOURCE.toml",
          [](const Arguments& given) {
            fmt::print("{}", ask_node(given.state_dir(), {Verb::kTakeLease, {.name = given.feed}}));
          })
      ->add_option("--feed", arguments.feed, "For this feed alone");
  set.add_request("reload", "Read a node's file and key again", Verb::kReload, "Reloaded.");
  set.add_request("drain", "Hand a relay's children over to others", Verb::kDrain, "Draining.");
}

}  // namespace lockstep
