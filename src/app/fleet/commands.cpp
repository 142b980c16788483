#include "app/fleet/commands.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "app/console/log_client.h"
#include "app/console/orders.h"
#include "app/fleet/desk_place.h"
#include "app/fleet/enrol.h"
#include "app/fleet/invite.h"
#include "core/base/taker_name.h"
#include "core/remote/waves.h"

namespace lockstep {
namespace {

using enum RemoteAnswer::Kind;

constexpr const char* kPlaceHelp = "The plan; or with --key, a node's file or a server's HOST:PORT";

struct Arguments {
  std::string where;
  std::string key;
  std::vector<std::string> hosts;
  std::vector<std::string> regions;
  bool all = false;
  size_t wave = 25;
  std::uint32_t lines = 100;
};

RemoteRequest request_for(const Arguments& given, const DeskPlace& place, RemoteAction action,
                          const std::string& host) {
  const bool is_owner = std::holds_alternative<Authority>(place.signer);
  return {host, action, given.lines, is_owner ? "with the admitting key" : ""};
}

void ask_one_host(const Arguments& given, RemoteAction action) {
  const DeskPlace place = DeskPlace::find(given.where, given.key);
  const std::string& host = given.hosts.front();
  DeskVisit visit(place.signer, place.servers);
  const RemoteAnswer answer = visit.call_host(request_for(given, place, action, host));
  const bool is_report = action == RemoteAction::kDoctor || action == RemoteAction::kLogs;
  if (is_report && (answer.kind == kDone || answer.kind == kFailed)) {
    fmt::print("{}", answer.text);
    if (answer.kind == kFailed) throw CLI::RuntimeError(1);
    return;
  }
  if (answer.kind != kDone) throw std::runtime_error(fmt::format("{}: {}", host, answer.text));
  fmt::print("{}: {}\n", host, answer.text);
}

/// By the plan that is in force. A set without one has only the hosts that are named.
std::vector<Rights::Host> chosen_hosts(const Arguments& given, const Rights& table) {
  std::vector<Rights::Host> planned = table.placed_hosts();
  std::erase_if(planned, [](const Rights::Host& host) { return is_taker(host.name); });
  for (const std::string& region : given.regions) {
    if (std::ranges::count(planned, region, &Rights::Host::region) == 0)
      throw std::runtime_error("nothing was changed, since no host is in the region " + region);
  }
  std::vector<Rights::Host> chosen;
  std::ranges::copy_if(planned, std::back_inserter(chosen), [&](const Rights::Host& host) {
    return given.all || std::ranges::count(given.regions, host.region) > 0 ||
           std::ranges::count(given.hosts, host.name) > 0;
  });
  for (const std::string& name : given.hosts) {
    if (std::ranges::count(chosen, name, &Rights::Host::name) > 0) continue;
    if (!planned.empty() && key_name(name) == name)
      throw std::runtime_error("nothing was changed, since the plan in force has no host " + name);
    // It may be a server, so it goes alone.
    chosen.push_back({name, Role::kRelay});
  }
  if (chosen.empty()) throw std::runtime_error("no plan is in force, so name each with --host");
  return chosen;
}

class Campaign {
 public:
  explicit Campaign(const Arguments& given)
      : given_(given), place_(DeskPlace::find(given.where, given.key)) {}

  /// Returns whether every host has been upgraded.
  bool run() {
    LogClient client(visit_, checker_for(place_.signer));
    client.read(DeskRequest::Kind::kRead);
    const std::vector<Rights::Host> hosts =
        chosen_hosts(given_, table_in(client.log().facts()).value_or(Rights{}));
    total_ = hosts.size();
    const std::vector<Wave> waves = waves_of(hosts, given_.wave);
    for (size_t number = 0; number < waves.size() && failed_.empty(); ++number) {
      const Rights::Host& first = waves[number].front();
      say(fmt::format("Wave {} of {}: {} {}{}{}", number + 1, waves.size(), waves[number].size(),
                      to_string(first.role), waves[number].size() == 1 ? "" : "s",
                      first.region.empty() ? "" : " in " + first.region));
      upgrade(waves[number]);
    }
    say(fmt::format("Hosts that run their installed program: {} of {}.", done_, total_));
    if (!passed_.empty()) say(fmt::format("Passed over: {}.", fmt::join(passed_, " ")));
    if (!failed_.empty()) {
      say(fmt::format("Stopped at {}, with {} not asked. Mend that, and run this again.",
                      fmt::join(failed_, " "), total_ - ended()));
    }
    return done_ == total_;
  }

 private:
  static void say(const std::string& line) {
    fmt::print("{}\n", line);
    std::fflush(stdout);
  }
  [[nodiscard]] size_t ended() const { return done_ + passed_.size() + failed_.size(); }

  void upgrade(const Wave& wave) {
    std::vector<RemoteRequest> requests;
    for (const Rights::Host& host : wave)
      requests.push_back(request_for(given_, place_, RemoteAction::kUpgrade, host.name));
    visit_.call_hosts(requests, [&](size_t index, const RemoteAnswer& answer) {
      const Rights::Host& host = wave[index];
      // Of thousands of sites some are always off, which says nothing of the new program.
      const bool is_passed =
          host.role == Role::kEdge && (answer.kind == kSilent || answer.kind == kNotAllowed);
      if (answer.kind == kDone) {
        ++done_;
      } else {
        (is_passed ? passed_ : failed_).push_back(host.name);
      }
      const char* verdict = answer.kind == kDone ? "ok" : is_passed ? "passed" : "FAILED";
      say(fmt::format("  {}/{} {} {}: {}", ended(), total_, verdict, host.name, answer.text));
    });
  }

  const Arguments& given_;
  DeskPlace place_;
  DeskVisit visit_{place_.signer, place_.servers};
  size_t total_ = 0;
  size_t done_ = 0;
  std::vector<std::string> passed_;
  std::vector<std::string> failed_;
};

CLI::Option* add_host(CLI::App* command, Arguments& given, const char* help) {
  command->add_option("--key", given.key, kKeyHelp);
  return command->add_option("--host", given.hosts, help)
      ->type_name("NAME")
      ->allow_extra_args(false)
      ->check([](const std::string& text) {
        return is_valid_name(key_name(text)) ? "" : fmt::format("a name has {}", kNameRule);
      });
}

void add_enrolment_commands(CLI::App& app) {
  struct Words {
    Invitation invitation;
    std::string life = "7d";
    std::string server;
    std::string code;
    std::filesystem::path folder;
  };
  const auto given = std::make_shared<Words>();
  CLI::App* inviting =
      app.add_subcommand("invite", "Print a server and a code for each edge, with which it enrols");
  inviting->add_option("PLAN.toml", given->invitation.plan, "With its admitting key beside it")
      ->required();
  inviting->add_option("EDGE", given->invitation.hosts, "Any earlier code of theirs ends")
      ->required();
  inviting->add_option("--for", given->life, "How long the codes last")
      ->capture_default_str()
      ->excludes(inviting->add_flag("--cancel", given->invitation.cancels, "Make no new codes"));
  inviting->add_option("-o,--out", given->invitation.out,
                       "The hosts' folder, by default hosts/ beside the plan");
  inviting->callback([given] {
    given->invitation.life = length_of(given->life);
    invite(given->invitation);
  });

  CLI::App* enrolling =
      app.add_subcommand("enrol", "On a blank host: make its key, and fetch its part of the plan");
  enrolling->add_option("SERVER", given->server, "A source or relay, as HOST:PORT")->required();
  enrolling->add_option("CODE", given->code, "From `lockstep invite`")->required();
  enrolling->add_option("-o,--out", given->folder,
                        "The node's folder: /etc/lockstep if that is there, or else this one");
  enrolling->callback([given] { enrol(given->server, given->code, given->folder); });
}

}  // namespace

void add_fleet_commands(CLI::App& app, const LocalCommands& local) {
  add_enrolment_commands(app);
  using enum RemoteAction;
  const auto given = std::make_shared<Arguments>();
  const auto add = [&](RemoteAction action, const char* description, const char* place) {
    CLI::App* command = app.add_subcommand(std::string(to_string(action)), description);
    command->add_option(place == kPlaceHelp ? "PLAN.toml" : "NODE.toml", given->where, place)
        ->required();
    return command;
  };
  constexpr const char* kOne = "The host, which is reached through the set";
  constexpr const char* kEither =
      "The node's file. For other hosts: the plan, or with --key a node's file or a server's "
      "HOST:PORT";

  CLI::App* doctor = add(
      kDoctor, "Try the real network from a node, and say what would break the promises", kEither);
  add_host(doctor, *given, kOne)->expected(1);
  doctor->get_option("--key")->needs("--host");
  doctor->callback([given, local] {
    given->hosts.empty() ? local.doctor(given->where) : ask_one_host(*given, kDoctor);
  });

  CLI::App* logs = add(kLogs, "Print the last lines of any host's log", kPlaceHelp);
  add_host(logs, *given, kOne)->expected(1)->required();
  logs->add_option("-n,--lines", given->lines, "How many")
      ->check(CLI::Range(1, 10'000))
      ->capture_default_str();
  logs->callback([given] { ask_one_host(*given, kLogs); });

  CLI::App* restart = add(kRestart, "Have any host stop its node and start it again", kPlaceHelp);
  add_host(restart, *given, kOne)->expected(1)->required();
  restart->callback([given] { ask_one_host(*given, kRestart); });

  CLI::App* upgrade = add(kUpgrade,
                          "Have this program take a running node over, on air; or have other "
                          "hosts go to the program that is installed there",
                          kEither);
  add_host(upgrade, *given, "A host, which is reached through the set. It may be repeated");
  upgrade->add_option("--region", given->regions, "Each host of that region. It may be repeated")
      ->allow_extra_args(false);
  upgrade->add_flag("--all", given->all, "Each host of the plan");
  upgrade->add_option("--wave", given->wave, "The most edges at once")
      ->check(CLI::Range(1, 100))
      ->capture_default_str();
  upgrade->callback([given, local] {
    if (given->all || !given->hosts.empty() || !given->regions.empty()) {
      if (!Campaign(*given).run()) throw CLI::RuntimeError(1);
    } else if (given->key.empty()) {
      local.upgrade(given->where);
    } else {
      throw CLI::RequiredError("--host, --region or --all");
    }
  });
}

}  // namespace lockstep
