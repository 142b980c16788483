// `lockstep apply` first does what `lockstep plan` does, if it has the admitting key. From the list
// of admitted hosts it then makes each host's part and a new table, and hands those to one server.

#include "app/apply/commands.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <future>

#include "app/apply/handover.h"
#include "app/apply/standing.h"
#include "app/config/applied_plan.h"
#include "app/keys/key_dates.h"
#include "app/keys/key_file.h"
#include "app/plan/plan_rights.h"
#include "app/plan/rights_change.h"
#include "app/plan/rollout.h"
#include "core/base/codec.h"
#include "core/control/part.h"
#include "os/net/os_clock.h"

namespace lockstep {
namespace {

namespace fs = std::filesystem;
using State = HostStanding::State;

constexpr Duration kWaitForServers = 1s;
constexpr Duration kWaitForReceipts = 3s;
constexpr Duration kWaitForSpread = 5s;
/// One host's word must not push versions past the end of an operator's key.
constexpr Duration kFurthestStamp = 24h;

struct Arguments {
  fs::path file;
  fs::path out;
  fs::path key;
  std::vector<std::string> via;
  bool check = false;
  bool force = false;
  bool json = false;
};

fs::path key_file_for(const Arguments& given, const Layout& layout, const fs::path& folder) {
  if (!given.key.empty()) return given.key;
  if (exists(layout.admitting_key)) return layout.admitting_key;
  std::vector<fs::path> keys;
  std::ranges::copy_if(fs::directory_iterator(folder), std::back_inserter(keys),
                       [](const fs::path& file) { return file.extension() == ".operator-key"; });
  if (keys.size() == 1) return keys.front();
  throw std::runtime_error(fmt::format(
      "beside the plan there is neither {} nor one operator's key; name one with --key. A new set "
      "starts with `lockstep plan`",
      layout.admitting_key.filename().string()));
}

/// The admitting key cannot shake hands, so it makes itself an operator for one visit.
Credentials visitor_for(const Signer& signer) {
  const Authority* authority = std::get_if<Authority>(&signer);
  if (authority == nullptr) return std::get<Credentials>(signer);
  const std::string name =
      fmt::format("{}{:x}", kOperatorMark, SecretSource(random_seed()).next_number());
  return authority->admit(name, Role::kEdge, random_seed(), utc_now(), utc_now() + (24h * 365));
}

/// Names that do not resolve are left out, since one server is enough.
std::vector<Address> addresses_of(const Arguments& given, const Plan& plan) {
  std::vector<HostPort> places;
  for (const std::string& text : given.via) places.push_back(HostPort::parse(text).value());
  for (const PlannedHost& host : plan.hosts) {
    if (host.role != Role::kEdge) std::ranges::copy(host.addresses, std::back_inserter(places));
  }
  std::vector<std::future<std::vector<Address>>> lookups;
  lookups.reserve(places.size());
  for (const HostPort& place : places) {
    lookups.push_back(
        std::async(place.numeric() ? std::launch::deferred : std::launch::async, [place] {
          try {
            return resolve(place);
          } catch (const std::runtime_error&) {
            return std::vector<Address>{};
          }
        }));
  }
  std::vector<Address> addresses;
  for (auto& lookup : lookups) std::ranges::copy(lookup.get(), std::back_inserter(addresses));
  return addresses;
}

class Application {
 public:
  Application(const Arguments& given, const Plan& plan, const fs::path& folder)
      : given_(given),
        plan_(plan),
        layout_(layout_of(plan, given.file, given.out)),
        signer_(load_signer(key_file_for(given, layout_, folder))),
        admitted_(load_admitted()),
        visit_(visitor_for(signer_), addresses_of(given, plan)) {
    read_running_table();
    for (const PlannedHost& host : plan.hosts) visit_.allow_for_renaming(host.name);
  }

  /// Returns whether the set matches the plan.
  bool check() {
    Standing standing = survey();
    if (visit_.hand_over(server_, admitted_.revocations, true) > 0) {
      standing.changes += "  keys are revoked\n";
    }
    if (const std::string need = need_for_operators(); !need.empty()) {
      standing.changes += "  " + need + "\n";
    }
    print(standing, false,
          standing.matches() ? "The running set matches the plan."
                             : "The running set does not match the plan. Nothing was changed.");
    return standing.matches();
  }

  /// Returns whether every host that answers has taken it.
  bool apply() {
    if (const Standing standing = survey(); !given_.force && !standing.matches()) {
      if (const std::string change = unknown_change(standing); !change.empty()) {
        print(standing, false,
              fmt::format("Nothing was changed, since this folder does not know of {}. Put it in "
                          "the plan, or add --force to make these changes:",
                          change));
        return false;
      }
    }
    if (!given_.force) require_sound_date(utc_now(), visit_.dates());
    const std::string notes = admit();
    const UtcTime version = publish();
    const Expectation expectation(plan_, admitted_, visit_.key(), version);
    const auto receipts = visit_.call_roll(
        expectation.hosts(), kWaitForSpread, [version](const PlanReceipt& receipt) {
          return receipt.part_version >= version && receipt.table_version >= version;
        });
    const Standing standing{changes(), expectation.judge(receipts)};
    print(standing, true, fmt::format("Applied {} at {}.", plan_.name, date_text(version)));
    if (!given_.json) fmt::print("{}", notes);
    if (!given_.json && standing.has_any(State::kSilent)) {
      fmt::print("A host that is down gets its part when it returns. A new one needs {}.\n",
                 layout_.stem_of("NAME").parent_path().string());
    }
    if (!given_.force && !has_reached_source(standing)) {
      fmt::print(stderr,
                 "No source has the plan yet, so it may still be overruled. It is passed on once "
                 "one can be reached; then check with --check.\n");
      return false;
    }
    return !standing.has_any(State::kRefused) && !standing.has_any(State::kDiffers);
  }

 private:
  [[nodiscard]] bool has_reached_source(const Standing& standing) const {
    return std::ranges::any_of(standing.hosts, [this](const HostStanding& host) {
      const Certificate* key = admitted_.find(host.name);
      return key != nullptr && key->role == Role::kSource && host.state != State::kSilent;
    });
  }

  [[nodiscard]] fs::path list_file() const {
    return Admissions::file_beside(layout_.admitting_key);
  }

  [[nodiscard]] Admissions load_admitted() const {
    const std::optional<Admissions> list = Admissions::load(list_file());
    if (!list || list->authority != checker_for(signer_).authority) {
      throw std::runtime_error(
          fmt::format("{} is missing, or belongs to another key; `lockstep plan` makes it",
                      list_file().string()));
    }
    return *list;
  }

  /// By the plan, or by hand beside the admitting key.
  [[nodiscard]] std::map<NodeId, UtcTime> revoked_until() const {
    std::map<NodeId, UtcTime> until;
    for (const ControlRecord& revocation : admitted_.revocations)
      until[node_id(revocation.subject)] = revocation.version;
    if (!std::holds_alternative<Authority>(signer_)) return until;
    for (const KeyDates by_hand(layout_.admitting_key); const PlannedHost& host : plan_.hosts) {
      UtcTime& date = until[node_id(host.name)];
      date = std::max(date, by_hand.revoked_until(host.name));
    }
    return until;
  }

  /// Chooses the server to deal with, and reads its table.
  void read_running_table() {
    std::vector<NodeId> servers = visit_.servers();
    for (const PlannedHost& host : plan_.hosts) {
      if (host.role != Role::kEdge && admitted_.find(host.name) != nullptr &&
          std::ranges::count(servers, node_id(host.name)) == 0) {
        servers.push_back(node_id(host.name));
      }
    }
    std::optional<PlanReceipt> latest;
    for (const Duration wait : {kWaitForServers, kWaitForReceipts}) {
      const DeskVisit::Receipts receipts = visit_.call_roll(servers, wait, any_receipt);
      latest = choose_server(revoked_until(), visit_.servers(), receipts);
      if (latest) break;
    }
    if (!latest) {
      throw std::runtime_error("nothing was changed: " + (visit_.refusal().empty()
                                                              ? "the servers stopped answering"
                                                              : visit_.refusal()));
    }
    servers_receipt_ = *latest;
    server_ = latest->host;
    running_ = without_overruling(admitted_.rights);
    if (running_.size() != latest->table_records ||
        (!running_.empty() && running_.front().version != latest->table_version)) {
      running_ =
          latest->table_records > 0 ? visit_.table_of(*latest) : std::vector<ControlRecord>{};
    }
  }

  static bool any_receipt(const PlanReceipt& /*receipt*/) { return true; }

  [[nodiscard]] Rights running_table() const {
    return Rights::from_pages(running_).value_or(Rights::open_to_all());
  }
  [[nodiscard]] std::string changes() const {
    return describe_plan_changes(running_table(), table_to_sign(plan_));
  }

  Standing survey() {
    const Expectation expectation(plan_, admitted_, visit_.key(),
                                  running_.empty() ? UtcTime{} : running_.front().version);
    receipts_ = visit_.call_roll(expectation.hosts(), kWaitForReceipts, any_receipt);
    return {changes(), expectation.judge(receipts_)};
  }

  /// What applying the plan would undo unawares, or nothing.
  [[nodiscard]] std::string unknown_change(const Standing& standing) const {
    if (has_changed_since()) {
      return fmt::format("the change by {} at {}", running_.front().signed_by(),
                         date_text(running_.front().version));
    }
    for (const HostStanding& host : standing.hosts) {
      if (host.state != State::kDiffers || host.detail != kSettingsDiffer) continue;
      const PlanReceipt& receipt = receipts_.at(node_id(host.name));
      if (!receipt.file_stamp) continue;
      const UtcTime stamp = *receipt.file_stamp;
      const bool is_own = stamp == UtcTime{} || std::ranges::binary_search(admitted_.stamps, stamp);
      // A file that has set a later part aside has been edited.
      if (!is_own || stamp < receipt.part_version) return "a change to the file of " + host.name;
    }
    return {};
  }

  /// Whether applying the plan could undo something that this folder does not know of.
  [[nodiscard]] bool has_changed_since() const {
    if (running_.empty()) return false;
    const auto is_known = std::bind_front(knows_table, std::cref(admitted_));
    if (std::ranges::all_of(SignedRights::standing(running_), is_known, &SignedRights::version)) {
      return false;
    }
    // Only rights have changed, and the plan has come to say the same.
    const Rights running = running_table();
    return !is_known(running.applied_at) || !is_known(running.planned_at) ||
           !describe_changes(running, table_to_sign(plan_)).empty();
  }

  /// Makes, renews and revokes keys, if it can do so without shutting a running host out. Returns
  /// what to tell the operator.
  std::string admit() {
    std::string notes;
    std::string hindrance = "only the admitting key can change that";
    if (std::holds_alternative<Authority>(signer_) && exists(layout_.admitting_key)) {
      const Rollout keys = roll_out(plan_, layout_, utc_now(), Writing::kKeys);
      keeps_folders_ = keys.lost.empty();
      if (keeps_folders_) {
        for (const std::string& note : keys.notes) notes += note + "\n";
        notes += note_renewals(std::exchange(admitted_, load_admitted()));
      }
      hindrance = fmt::format(
          "the key files of {} are missing; put them back, or replace them with "
          "`lockstep plan`",
          fmt::join(keys.lost, ", "));
    }
    if (const std::string need = need_for_keys(); !need.empty()) {
      throw std::runtime_error(
          fmt::format("nothing was changed, since {}, and {}", need, hindrance));
    }
    notes += revoke_the_unlisted();
    date_revocations_of_sources();
    for (const std::string& warning : plan_.warnings) notes += "Warning: " + warning + "\n";
    return notes;
  }

  [[nodiscard]] std::string note_renewals(const Admissions& before) const {
    std::vector<std::string> hosts;
    for (const Certificate& old : before.hosts) {
      const Certificate* key = admitted_.find(old.name);
      if (key != nullptr && *key != old) hosts.push_back(old.name);
    }
    if (hosts.empty()) return {};
    return fmt::format(
        "The keys of {} are renewed. A host that may not write its key file keeps the renewal in "
        "its state folder, so give it its whole new folder too.\n",
        fmt::join(hosts, ", "));
  }

  /// A folder that came back from a copy has never heard of the hosts that were added since.
  std::string revoke_the_unlisted() {
    std::string notes;
    for (const Rights running = running_table(); const Rights::Host& host : running.hosts) {
      if (std::ranges::count(plan_.hosts, host.name, &PlannedHost::name) > 0 ||
          has_revoked_listed(admitted_, running, host.name)) {
        continue;
      }
      const Authority* authority = std::get_if<Authority>(&signer_);
      if (authority == nullptr) {
        throw std::runtime_error(fmt::format(
            "nothing was changed, since {} would leave the plan, and only the admitting key can "
            "revoke it",
            host.name));
      }
      admitted_.revoke(*authority, host.name, Rights::version_after(running_, utc_now()));
      notes += fmt::format("{} is not in this plan, so its key is revoked.\n", host.name);
    }
    return notes;
  }

  void date_revocations_of_sources() {
    const Authority* authority = std::get_if<Authority>(&signer_);
    if (authority == nullptr) return;
    for (const Rights running = running_table(); const Rights::Host& host : running.hosts) {
      if (host.role != Role::kSource || admitted_.find(host.name) != nullptr) continue;
      handover().date_revocation(admitted_, *authority, host.name,
                                 KeyDates(layout_.admitting_key).latest_key(host.name), utc_now());
    }
  }

  [[nodiscard]] HostPart part_of(const PlannedHost& host) const {
    HostPart part{settings_in(host.text), *admitted_.find(host.name)};
    std::ranges::copy_if(admitted_.feeds, std::back_inserter(part.feeds),
                         [&](const Certificate& key) { return key.name == host.name; });
    return part;
  }

  /// Why the keys that are admitted do not fit the plan, or nothing.
  [[nodiscard]] std::string need_for_keys() const {
    for (const PlannedHost& host : plan_.hosts) {
      const Certificate* key = admitted_.find(host.name);
      if (key == nullptr || key->role != host.role) {
        return fmt::format("no {} {} is admitted", to_string(host.role), host.name);
      }
      const Credentials held{.certificate = *key, .feeds = part_of(host).feeds};
      for (const std::string& feed : host.feeds) {
        if (!held.for_feed(feed)) return fmt::format("{} has no key for {}", host.name, feed);
      }
    }
    for (const Certificate& key : admitted_.hosts) {
      if (std::ranges::count(plan_.hosts, key.name, &PlannedHost::name) == 0) {
        return key.name + " has left the plan and is not revoked";
      }
    }
    return need_for_operators();
  }

  [[nodiscard]] std::string need_for_operators() const {
    for (const Certificate& key : admitted_.operators) {
      if (std::ranges::count(plan_.operators, key.name.substr(1)) == 0) {
        return fmt::format("the operator {} has left the plan and is not revoked",
                           key.name.substr(1));
      }
    }
    return {};
  }

  PlanHandover handover() {
    const auto receipt_in = [](const DeskVisit::Receipts& receipts, NodeId host) {
      return receipts.contains(host) ? std::optional(receipts.at(host)) : std::nullopt;
    };
    PlanHandover handover{.hand_over = std::bind_front(&DeskVisit::hand_over, &visit_, server_),
                          .ask_for_receipt =
                              [this, receipt_in] {
                                return receipt_in(
                                    visit_.call_roll({server_}, kWaitForReceipts, any_receipt),
                                    server_);
                              },
                          .read_at = servers_receipt_,
                          .dates = visit_.dates(),
                          .is_forced = given_.force};
    for (const Rights running = running_table(); const Rights::Host& host : running.hosts) {
      if (host.role != Role::kEdge && admitted_.find(host.name) != nullptr)
        handover.servers[host.name] = receipt_in(receipts_, node_id(host.name));
    }
    return handover;
  }

  /// Returns the version that it signed.
  UtcTime publish() {
    // The table of a revoked operator falls, however late its version.
    std::vector<ControlRecord> previous = running_;
    const size_t fallen = std::erase_if(
        previous, [this](const ControlRecord& page) { return admitted_.has_revoked_signer(page); });
    std::ranges::copy(without_overruling(admitted_.rights), std::back_inserter(previous));
    Rights table = table_to_sign(plan_);
    table.note_server_keys(admitted_.hosts);
    // A host takes no part that is older than its file.
    UtcTime date = admitted_.after_stamps(std::max(utc_now(), admitted_.unconfirmed + 1ns));
    for (const auto& [host, receipt] : receipts_) {
      const UtcTime stamp = receipt.file_stamp.value_or(UtcTime{});
      if (stamp < date + kFurthestStamp) date = std::max(date, stamp + 1ns);
    }
    const UtcTime version = table.applied_at = Rights::version_after(previous, date);
    std::vector<ControlRecord> parts;
    for (const PlannedHost& host : plan_.hosts) {
      const HostPart part = part_of(host);
      std::ranges::move(seal_part(encode(part), part.certificate, random_seed(), signer_, version),
                        std::back_inserter(parts));
    }
    // It is noted first, so that a run that is cut short does not look like someone else's.
    admitted_.unconfirmed = version;
    std::vector<ControlRecord> pages = table.sign_after(
        previous, signer_, version,
        given_.force || fallen > 0 ? Rights::Others::kOverruled : Rights::Others::kMerged);
    admitted_.save(list_file());
    handover().hand_in(parts, pages, admitted_.revocations);
    admitted_.rights = std::move(pages);
    admitted_.save(list_file());
    if (keeps_folders_) {
      roll_out(plan_, layout_, utc_now(), Writing::kFiles);
      write_inventory(plan_, layout_);
    }
    return version;
  }

  void print(const Standing& standing, bool was_applied, std::string_view headline) const {
    if (given_.json) {
      fmt::print(stderr, "{}\n", headline);
      fmt::print("{}", standing.json(was_applied));
    } else {
      fmt::print("{}\n{}", headline, standing.text());
    }
  }

  const Arguments& given_;
  const Plan& plan_;
  Layout layout_;
  Signer signer_;
  Admissions admitted_;
  DeskVisit visit_;
  NodeId server_{};
  PlanReceipt servers_receipt_;
  /// The pages of that server's table.
  std::vector<ControlRecord> running_;
  /// From the last survey().
  DeskVisit::Receipts receipts_;
  bool keeps_folders_ = false;
};

void run_apply(const Arguments& given) {
  Document document(given.file);
  const Plan plan = read_plan(document);
  const FileDescriptor lock = lock_folder(document.folder());
  Application application(given, plan, document.folder());
  if (!(given.check ? application.check() : application.apply())) throw CLI::RuntimeError(1);
}

}  // namespace

void add_apply_command(CLI::App& app) {
  const auto given = std::make_shared<Arguments>();
  CLI::App* command = app.add_subcommand("apply", "Put a plan into force on the running hosts");
  command->add_option("PLAN.toml", given->file, "In the folder where `plan` was run")->required();
  command->add_flag("--check", given->check, "Change nothing, and fail unless the hosts match it");
  command->add_flag("--force", given->force, "Even if that undoes someone else's change");
  command->add_flag("--json", given->json, "Print JSON");
  command->add_option("--key", given->key,
                      "An operator's key, if not the admitting key or the one beside the plan");
  command->add_option("--via", given->via, "A running source or relay that the plan does not list")
      ->type_name("HOST:PORT")
      ->allow_extra_args(false)
      ->check(
          [](const std::string& text) { return HostPort::parse(text) ? "" : "write HOST:PORT"; });
  command->add_option("-o,--out", given->out,
                      "The hosts' folder, by default hosts/ beside the plan");
  command->callback([given] { run_apply(*given); });
}

}  // namespace lockstep
