#include "app/api/commands.h"

#include <fmt/format.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <condition_variable>
#include <thread>

#include "app/api/gate.h"
#include "app/api/own_command.h"
#include "app/api/revoked_tokens.h"
#include "app/api/seen_plans.h"
#include "app/config/values.h"
#include "app/record/print.h"

namespace lockstep {
namespace {

constexpr Duration kShareRevocationsEvery = 30s;

struct ApiArguments {
  std::filesystem::path file;
  ApiToken token;
  std::string role;
  std::string length;

  [[nodiscard]] TokenStore tokens() const { return TokenStore(read_api_settings(file).state_dir); }
};

/// A node on the same machine gets the processors first, and is not the one to be killed if memory
/// runs out. Threads and commands that start later inherit both.
void give_way_to_nodes() {
  setpriority(PRIO_PROCESS, 0, std::max(getpriority(PRIO_PROCESS, 0), 0) + 10);
  std::ofstream("/proc/self/oom_score_adj") << 1000;
}

/// The other calls need no plan, so they are served all the same.
void note_plan(const ApiSettings& settings, EventSink& log) {
  try {
    if (exists(settings.plan))
      SeenPlans(settings.state_dir).note_at_start(contents_of(settings.plan));
  } catch (const std::runtime_error& error) {
    log.report({Severity::kWarning, "state_unusable", error.what()});
  }
}

/// For revocations that were made while no server answered, or that an old state folder lacks.
void keep_sharing_revocations(const std::stop_token& stop, ApiBackend& backend) {
  std::mutex mutex;
  std::condition_variable_any stopped;
  for (std::unique_lock lock(mutex); !stop.stop_requested();) {
    share_revocations(backend.tokens, backend.log);
    stopped.wait_for(lock, stop, kShareRevocationsEvery, [] { return false; });
  }
}

void serve(const std::filesystem::path& file, EventSink& log) {
  ApiSettings settings = read_api_settings(file);
  settings.consult_node();
  const Address address = look_up("listen", settings.listen);
  give_way_to_nodes();
  ApiBackend backend(std::move(settings));
  note_plan(backend.settings, log);
  ApiGate gate(backend, log);
  HttpsServer server(address, backend.settings.certificate, backend.settings.certificate_key, gate);
  log.report({.name = "started", .message = "the API is at https://" + address.to_string()});
  const std::jthread sharing(keep_sharing_revocations, std::ref(backend));
  server.run();
  log.report({.name = "stopped", .message = "the API has stopped"});
}

void make_token(const ApiArguments& given) {
  const UtcTime now = utc_now();
  ApiToken token = given.token;
  token.role = role_named(given.role);
  token.until = now + (given.length.empty() ? ApiToken::kUsualLife : length_of(given.length));
  print(given.tokens().add(token, now) + '\n');
}

void list_tokens(const ApiArguments& given) {
  for (const ApiToken& token : given.tokens().all()) {
    const std::string limit = fmt::format("{}{}", token.site, fmt::join(token.feeds, ", "));
    fmt::print("{}: {}{}, {}\n", token.name, role_name(token.role),
               limit.empty() ? "" : " (" + limit + ")",
               token.is_revoked ? "revoked" : "until " + date_text(token.until));
  }
}

void revoke_token(const ApiArguments& given) {
  given.tokens().revoke(given.token.name);
  fmt::print("Done: the token {} is revoked.\n", given.token.name);
  try {
    ApiSettings settings = read_api_settings(given.file);
    settings.consult_node();
    RemoteLog log(settings);
    fmt::print("{}", share_revocations(given.tokens(), log));
  } catch (const std::runtime_error& error) {
    fmt::print("The log lacks it until the API runs, since {}\n", error.what());
  }
}

}  // namespace

void add_api_commands(CLI::App& app, const std::function<std::unique_ptr<EventSink>()>& open_log) {
  CLI::App* api =
      app.add_subcommand("api", "Serve the commands over HTTPS, and manage their tokens");
  api->require_subcommand(1);
  const auto given = std::make_shared<ApiArguments>();
  const auto add = [&](const char* name, const char* description,
                       const std::function<void(const ApiArguments&)>& run) {
    CLI::App* command = api->add_subcommand(name, description);
    command->add_option("API.toml", given->file, "The API's file")->required();
    return command->callback([given, run] { run(*given); });
  };
  add("serve", "Run the API in the foreground",
      [open_log](const ApiArguments& arguments) { serve(arguments.file, *open_log()); });
  CLI::App* making = add("token", "Make a token, and print it this once", make_token);
  making->add_option("NAME", given->token.name, "One that no token has had")->required();
  making->add_option("ROLE", given->role, "administrator, operator or site")->required();
  making->add_option("--feed", given->token.feeds, "Limits an operator's token; may be repeated")
      ->allow_extra_args(false);
  making->add_option("--site", given->token.site, "The site of a site's token");
  making->add_option("--for", given->length, "How long it lasts: 90d by default, and at most 366d");
  add("tokens", "List the tokens", list_tokens);
  add("revoke-token", "End a token now", revoke_token)
      ->add_option("NAME", given->token.name, "Its name")
      ->required();
  api->add_subcommand("describe", "Print the OpenAPI description")->callback([] {
    print(json_text(api_description(), 2) + '\n');
  });
}

}  // namespace lockstep
