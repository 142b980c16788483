#include "app/ops/commands.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "app/config/config.h"
#include "app/ops/as_run_text.h"
#include "app/ops/record_file.h"
#include "app/ops/status_client.h"
#include "app/ops/status_text.h"
#include "core/base/utc_text.h"
#include "os/net/file_descriptor.h"
#include "os/net/os_clock.h"

namespace lockstep {
namespace {

namespace fs = std::filesystem;

void print(std::string_view text) {
  std::fwrite(text.data(), 1, text.size(), stdout);
  checked(std::fflush(stdout) == 0 && std::ferror(stdout) == 0 ? 0 : -1, "cannot write the output");
}

struct StatusOptions {
  std::string node;
  bool json = false;
  bool all = false;
};

Json status_of_file(const fs::path& file) {
  const Config config = read_config(file);
  Address address = config.status.listen.value_or(kDefaultStatusAddress);
  // A port that is open on every address is open on loopback.
  if (address.ip == Address{}.ip) address.ip = kDefaultStatusAddress.ip;
  Json status = fetch_status(address);
  if (status.at("node") == config.name()) return status;
  throw std::runtime_error(
      fmt::format("the status port {} belongs to {}; give {} a [status] listen address of its own",
                  address.to_string(), json_text(status.at("node")), config.name()));
}

Json status_of(const std::string& node) {
  if (node.empty()) return fetch_status(kDefaultStatusAddress);
  const auto host = HostPort::parse(node);
  return host ? fetch_status(resolve(*host).front()) : status_of_file(node);
}

void show_status(const StatusOptions& options) {
  const Json status = status_of(options.node);
  print(options.json ? json_text(status, 2) + '\n' : status_text(status, options.all));
}

struct ReportOptions {
  std::vector<std::string> records;
  std::string from;
  std::string to;
  std::vector<std::string> sites;
  bool json = false;
  bool gaps = false;
};

UtcTime time_option(std::string_view option, const std::string& text, UtcTime unstated) {
  if (text.empty()) return unstated;
  if (const auto time = parse_utc(text)) return *time;
  throw std::runtime_error(
      fmt::format("{} \"{}\" is not a UTC time; write it like 2027-06-14T19:00:00Z", option, text));
}

fs::path folder_of(const fs::path& record) {
  if (fs::is_directory(record) && !fs::exists(record_folder(record))) return record;
  return record_folder(fs::is_directory(record) ? record : read_config(record).state_dir);
}

void show_report(const ReportOptions& options) {
  const UtcTime from = time_option("--from", options.from, UtcTime{});
  const UtcTime to = time_option("--to", options.to, UtcTime{3 * kForever});
  if (from >= to) throw std::runtime_error("--from must be before --to");

  AsRun as_run(from, to);
  for (const std::string& record : options.records) {
    const fs::path folder = folder_of(record);
    if (!fs::exists(folder)) throw std::runtime_error("no record yet in " + folder.string());
    const size_t damaged =
        read_entries(folder, from, to, [&](const SiteEntry& entry) { as_run.add(entry); });
    if (damaged > 0) fmt::print(stderr, "{}: skipped {} damaged lines\n", folder.string(), damaged);
  }

  std::vector<SiteReport> sites = as_run.sites(utc_now());
  if (sites.empty()) throw std::runtime_error("the record holds no edge for this span");
  for (const std::string& wanted : options.sites) {
    if (std::ranges::find(sites, wanted, &SiteReport::site) == sites.end()) {
      throw std::runtime_error("the record holds no edge named " + wanted + " for this span");
    }
  }
  std::erase_if(sites, [&](const SiteReport& one) {
    return !options.sites.empty() && std::ranges::count(options.sites, one.site) == 0;
  });
  print((options.json ? sites_json : options.gaps ? gaps_csv : sites_csv)(sites));
}

}  // namespace

void add_ops_commands(CLI::App& app) {
  const auto view = std::make_shared<StatusOptions>();
  CLI::App* status =
      app.add_subcommand("status", "Show a running node; on a source, the whole cluster");
  status->add_option("NODE", view->node,
                     "The node's file, or HOST:PORT of its status port (default 127.0.0.1:7080)");
  status->add_flag("--json", view->json, "Print JSON");
  status->add_flag("--all", view->all, "Do not shorten long lists");
  status->callback([view] { show_status(*view); });

  const auto span = std::make_shared<ReportOptions>();
  CLI::App* report = app.add_subcommand("report", "Print what each site played and missed, as CSV");
  report->add_option("RECORD", span->records, "Nodes' files or state folders; several are merged")
      ->required();
  report->add_option("--from", span->from, "The first capture time, as 2027-06-14T19:00:00Z");
  report->add_option("--to", span->to, "The capture time at which to stop");
  report->add_option("--site", span->sites, "Only this edge; may be repeated")
      ->allow_extra_args(false);
  report->add_flag("--gaps", span->gaps, "A row for each gap, not for each site");
  report->add_flag("--json", span->json, "Print JSON, with sites and their gaps");
  report->callback([span] { show_report(*span); });
}

}  // namespace lockstep
