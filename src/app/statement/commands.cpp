#include "app/statement/commands.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "app/config/applied_plan.h"
#include "app/keys/files.h"
#include "app/record/print.h"
#include "app/record/report_request.h"
#include "app/statement/signature.h"
#include "app/statement/statement.h"
#include "os/net/os_clock.h"

namespace lockstep {
namespace {

namespace fs = std::filesystem;

constexpr std::uintmax_t kLargestStatement = std::uintmax_t{1} << 30U;

struct StatementOptions {
  std::string node;
  ReportRequest request;
  std::string out;
  bool prints_bundle = false;
  bool prints_key = false;
};

struct VerifyOptions {
  std::string file;
  std::string key;
};

/// Without the matches and feeds that the site had no right to.
std::vector<Report> owed_to_site(std::vector<Report> reports) {
  for (Report& report : reports)
    std::erase_if(report.sites,
                  [&](const SiteReport& site) { return is_owed_nothing(report, site.account); });
  std::erase_if(reports, [](const Report& report) {
    return report.sites.empty() && report.record.proof != Proof::kEdited;
  });
  return reports;
}

/// By match, unless a span is asked for or the site has had no match.
std::vector<Report> reports_of_site(ReportRequest request) {
  if (request.match.empty() && request.from.empty() && request.to.empty()) {
    request.all_matches = true;
    try {
      if (std::vector<Report> reports = owed_to_site(make_reports(request)); !reports.empty())
        return reports;
    } catch (const NothingOnRecord&) {  // NOLINT(bugprone-empty-catch)
      // The record is then read as a whole.
    }
    request.all_matches = false;
  }
  std::vector<Report> reports = make_reports(request);
  reports.front().match = request.match;
  return reports;
}

void write_for_all(const fs::path& file, std::string_view text) {
  write_whole(file, text, IfExists::kReplace);
  fs::permissions(file, fs::perms::group_read | fs::perms::others_read, fs::perm_options::add);
}

/// An enrolled host's key file may still hold its first key, which the plan's folder had too.
Credentials running_key(const fs::path& file) {
  const Config own = read_config(file);
  const AppliedPlan applied = AppliedPlan::load(own);
  if (own.next_secret && applied.is_unread) throw std::runtime_error(applied.load_failure);
  return applied.key_over(own);
}

void write_statement(StatementOptions options) {
  const Credentials node = running_key(options.node);
  if (node.certificate.role == Role::kRelay) {
    throw std::runtime_error(options.node +
                             " is a relay's file, and its key is not the one that checks "
                             "statements; name a source's file");
  }
  const StatementKey key(node);
  if (options.prints_key) return print(key.public_key() + "\n");
  ReportRequest& request = options.request;
  const std::string site = request.for_site;
  if (site.empty()) throw std::runtime_error("name the site, with --site");
  if (options.out.empty() && !options.prints_bundle)
    throw std::runtime_error(fmt::format("name the file, as in --out {}.json", site));

  if (request.paths.empty()) request.paths = {options.node};
  const std::vector<Report> reports = reports_of_site(request);
  for (const Report& report : reports) {
    if (report.record.proof == Proof::kEdited)
      throw std::runtime_error("the record has been edited, so no statement is signed");
  }
  const Json statement = statement_json(
      {site, node.certificate.feed, node.certificate.name, key.public_key(), utc_now()}, reports);
  std::string text = json_text(statement, 2);
  text = key.signed_text(text.substr(0, text.rfind('\n')), kInJson);
  const std::string page = key.signed_text(statement_page(statement), kInHtml);
  const std::string minisig = key.minisig(
      text,
      fmt::format("statement for {}, made {}", site, statement.at("made").get<std::string>()));
  if (options.prints_bundle)
    return print(json_text({{"json", text}, {"html", page}, {"minisig", minisig}}) + "\n");

  const fs::path file = options.out;
  fs::path page_file = file;
  if (file.extension() == ".json") page_file.replace_extension();
  page_file += ".html";
  write_for_all(file, text);
  write_for_all(options.out + ".minisig", minisig);
  write_for_all(page_file, page);
  print(fmt::format(
      "Wrote {0}, {0}.minisig and {1}.{3}\nCheck it with: lockstep verify {0} --key {2}\n",
      options.out, page_file.string(), key.public_key(),
      statement.at("final") == true
          ? ""
          : " It is not final, since its time is not over or not all recorded."));
}

void verify_statement(const VerifyOptions& options) {
  std::error_code ignored;
  const bool is_key_file = fs::is_regular_file(options.key, ignored);
  const PublicKey key =
      read_statement_key(is_key_file ? text_or_nothing(options.key) : options.key);
  const std::string text = fs::file_size(options.file, ignored) <= kLargestStatement
                               ? text_or_nothing(options.file)
                               : "";
  if (text.empty()) throw std::runtime_error("cannot read a statement from " + options.file);
  if (!is_signed_by(text, key))
    throw std::runtime_error(options.file + " has been changed, or was not signed with that key");
  print(options.file + " is unchanged, and was signed with that key.\n");
}

}  // namespace

void add_statement_commands(CLI::App& app) {
  const auto options = std::make_shared<StatementOptions>();
  ReportRequest& request = options->request;
  CLI::App* statement =
      app.add_subcommand("statement", "Sign what a site got, and whose fault each gap was");
  statement->add_option("NODE", options->node, "The file of the source that signs")->required();
  statement->add_option("--site", request.for_site, "The site that it is for");
  statement->add_option("--out", options->out, "The JSON file. A page and a .minisig go beside it");
  statement->add_option("--from", request.from,
                        "A span in place of the matches, as 2027-06-14T19:00:00Z");
  statement->add_option("--to", request.to, "The end of that span");
  statement->add_option("--match", request.match, "Only this match")->excludes("--from", "--to");
  statement
      ->add_option("--record", request.paths,
                   "Nodes' files or state folders to read, in place of NODE's")
      ->allow_extra_args(false);
  statement
      ->add_option("--key", request.keys, "Any node's key file, to check such folders' seals by")
      ->allow_extra_args(false);
  statement
      ->add_flag("--bundle", options->prints_bundle, "Print the three files as one JSON object")
      ->excludes("--out");
  statement->add_flag("--public-key", options->prints_key,
                      "Only print the key that checks statements");
  statement->callback([options] { write_statement(*options); });

  const auto checked = std::make_shared<VerifyOptions>();
  CLI::App* verify = app.add_subcommand("verify", "Check that a statement is unchanged");
  verify->add_option("FILE", checked->file, "Its JSON file, or its page")->required();
  verify->add_option("--key", checked->key, "The signer's public key, or a file that holds it")
      ->required();
  verify->callback([checked] { verify_statement(*checked); });
}

}  // namespace lockstep
