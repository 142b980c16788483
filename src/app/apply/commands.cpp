// `lockstep apply` first does what `lockstep plan` does, if it has the admitting key. From the list
// of admitted hosts it then makes the hosts' parts and a new table. What differs from the running
// set becomes one entry of the log, so the plan is applied whole or not at all. That entry carries
// the revocations too, and the folder has none of them until it is in force.

#include "app/apply/commands.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>

#include "app/apply/enrolled.h"
#include "app/apply/objections.h"
#include "app/apply/standing.h"
#include "app/config/applied_plan.h"
#include "app/console/log_client.h"
#include "app/keys/key_dates.h"
#include "app/keys/key_file.h"
#include "app/plan/plan_rights.h"
#include "app/plan/rollout.h"
#include "core/base/taker_name.h"
#include "core/control/decisions.h"
#include "core/control/file_review.h"
#include "core/control/known_operators.h"
#include "core/control/match_identity.h"
#include "core/control/overlaps.h"
#include "core/control/overlay.h"
#include "core/control/plan_revocations.h"
#include "core/control/rules.h"
#include "os/net/os_clock.h"

namespace lockstep {
namespace {

namespace fs = std::filesystem;
using State = HostStanding::State;

constexpr Duration kWaitForServers = 1s;
constexpr Duration kWaitForReceipts = 3s;
constexpr Duration kWaitForSpread = 5s;
/// For a host that has taken a new key to move all its links to it.
constexpr Duration kTimeToRekey = 5s;
/// One host's word must not push the serial numbers years ahead.
constexpr Duration kFurthestStamp = 24h;
constexpr Duration kFastestDesk = 24h;

struct Arguments {
  fs::path file;
  fs::path out;
  fs::path key;
  std::vector<std::string> via;
  std::string remark;
  /// The API's callers share a folder, and each must be held to its own refusal.
  std::string caller;
  bool check = false;
  bool force = false;
  bool keep_grants = false;
  bool json = false;
};

fs::path key_file_for(const Arguments& given, const Layout& layout, const fs::path& folder) {
  return given.key.empty() ? key_beside(layout, folder) : given.key;
}

std::vector<HostPort> places_of(const Arguments& given, const Plan& plan) {
  std::vector<HostPort> places;
  for (const std::string& text : given.via) places.push_back(HostPort::parse(text).value());
  std::ranges::copy(servers_of(plan), std::back_inserter(places));
  return places;
}

/// The keys that this machine makes would bear its date.
void require_sound_date(UtcTime own, std::span<const UtcTime> of_servers) {
  if (of_servers.empty() || own - kFastestDesk < std::ranges::max(of_servers)) return;
  throw std::runtime_error(fmt::format(
      "nothing was changed, since this machine's date is far ahead of the servers', which is {}. "
      "Put it right; add --force only if theirs is wrong",
      date_text(std::ranges::max(of_servers))));
}

Rights with_moved_ends(const FactMap& facts) {
  Rights table = table_in(facts).value_or(Rights::open_to_all());
  for (Rights::Match& match : table.matches) {
    UtcTime& end = match.period.until;
    end = facts.get<UtcTime>(fact::key(fact::kEnd, match.name)).value_or(end);
  }
  return table;
}

class Application {
 public:
  Application(const Arguments& given, const Plan& plan, Document& document)
      : given_(given),
        plan_(plan),
        layout_(layout_of(plan, given.file, given.out)),
        signer_(load_signer(key_file_for(given, layout_, document.folder()))),
        admitted_(load_admitted()),
        wanted_(table_in(facts_of(table_to_sign(plan))).value()),
        visit_(signer_, places_of(given, plan)),
        client_(visit_, checker_for(signer_)) {
    visit_.mind_admitting_key(layout_.admitting_key, admitted_.authority);
    visit_.mind_key(key_file_for(given, layout_, document.folder()), admitted_.authority);
    visit_.mind_signer(signer_);
    read_running_table();
    // The secrets are the set's, and a folder that does not know one would draw its own. So are the
    // selections of rights that have left the plan.
    if ((running_.seal && running_.seal != plan_.seal) ||
        running_.taker_secrets != plan_.taker_secrets ||
        (!running_.selections.empty() && running_.selections != wanted_.selections)) {
      const UtcTime own = admitted_.rights.read().value_or(FiledTable{}).stamp.serial;
      plan_ = read_plan(document, running_, facts_.contains(fact::seen(own)));
      wanted_ = table_in(facts_of(table_to_sign(plan_))).value();
    }
    lay_over_plan();
    for (const PlannedHost& host : plan.hosts) visit_.allow_for_renaming(host.name);
  }

  /// Returns whether the set matches the plan.
  bool check() {
    Standing standing = survey();
    if (!new_revocations().empty()) {
      standing.changes += "  keys are revoked\n";
    }
    if (!lost_decisions_.empty()) standing.changes += "  " + lost_decisions_;
    if (const std::string need = need_for_revocations(); !need.empty()) {
      standing.changes += "  " + need + "\n";
    }
    print(standing, false,
          standing.matches() ? "The running set matches the plan."
                             : "The running set does not match the plan. Nothing was changed.");
    return standing.matches();
  }

  /// Returns whether every host that answers has taken it.
  bool apply() {
    if (const Standing standing = survey(); !standing.matches() && must_refuse()) {
      refuse(standing);
      return false;
    }
    named_ = undone();
    if (given_.keep_grants && !overlay_) {
      throw std::runtime_error(
          "nothing was changed, since the log does not show which rights are the last plan's");
    }
    if (!given_.force) require_sound_date(utc_now(), visit_.dates());
    recall_unconfirmed_revocations();
    std::string notes = lost_decisions_ + admit();
    const UtcTime version = publish(notes);
    fs::remove(refusal_file());
    const Outcome revoked = revoke();
    const Position& position = client_.log().position();
    const Expectation expectation(plan_, layout_, admitted_, visit_.key(), position);
    const auto receipts =
        visit_.call_roll(expectation.hosts(), kWaitForSpread, [&](const PlanReceipt& receipt) {
          return receipt.position.has_edition_of(position) &&
                 (receipt.part_version >= version || unchanged_.contains(receipt.host));
        });
    const Standing standing{changes(), expectation.judge(receipts), rights_over_plan()};
    notes += retire_first_keys();
    print(standing, true, fmt::format("Applied {} at {}.", plan_.name, date_text(version)));
    if (!given_.json) fmt::print("{}", notes);
    if (!given_.json && standing.has_any(State::kSilent)) {
      fmt::print("A host that is down gets its part when it returns. A new one needs {}.\n",
                 layout_.stem_of("NAME").parent_path().string());
    }
    if (!given_.json && standing.has_any(State::kOwnFile)) {
      fmt::print(
          "A host whose file was changed elsewhere keeps it, and has only the plan's rights. Once "
          "that change is in its local.toml or in the plan, apply with {}.\n",
          force_option());
    }
    if (revoked.kind != Outcome::Kind::kDone) {
      fmt::print(stderr, "The plan's revocations may not hold everywhere yet: {}.\n",
                 revoked.reason);
      return false;
    }
    return !standing.has_any(State::kRefused) && !standing.has_any(State::kDiffers);
  }

 private:
  [[nodiscard]] fs::path list_file() const {
    return Admissions::file_beside(layout_.admitting_key);
  }

  [[nodiscard]] fs::path refusal_file() const {
    const std::string own =
        given_.caller.empty() ? "" : fmt::format(".{:x}", stable_hash(given_.caller));
    return list_file().replace_extension(own + ".refused");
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

  /// By the plan, or by hand beside the admitting key. A server that leaves the plan will be.
  [[nodiscard]] std::map<NodeId, UtcTime> revoked_until() const {
    std::map<NodeId, UtcTime> until;
    for (const ControlRecord& revocation : admitted_.revocations)
      until[node_id(revocation.subject)] = revocation.version;
    for (const NodeId server : visit_.servers()) {
      const auto is_it = [server](const PlannedHost& host) { return node_id(host.name) == server; };
      if (std::ranges::none_of(plan_.hosts, is_it)) until[server] = UtcTime::max();
    }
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
    visit_.turn_to(latest->host);
    DeskAnswer answer = client_.read(DeskRequest::Kind::kRead);
    try {
      if (!given_.check) answer = client_.read(DeskRequest::Kind::kSettle);
    } catch (const std::runtime_error&) {
      renews_ = std::holds_alternative<Authority>(signer_) &&
                (removes_most_keepers() || removes_all_awaited());
      if (!renews_) throw;
    }
    for (const ControlRecord& record : answer.revocations) revoked_.add(record);
    note_running_table();
  }

  void note_running_table() {
    facts_ = client_.log().facts();
    stamp_ = facts_.get<TableStamp>(fact::kStamp);
    running_ = table_in(facts_).value_or(Rights::open_to_all());
  }

  void lay_over_plan() {
    overlay_ = lay_over(wanted_, client_.log(), admitted_.rights, client_.date());
  }

  [[nodiscard]] bool drops_overlay() const { return given_.force && !given_.keep_grants; }
  [[nodiscard]] const Rights& next_table() const {
    return overlay_ && !drops_overlay() ? overlay_->table : wanted_;
  }
  /// Advice to force a plan must not cost the rights that lie over it.
  [[nodiscard]] std::string_view force_option() const {
    return rights_over_plan().empty() ? "--force" : "--force --keep-grants";
  }
  [[nodiscard]] std::string rights_over_plan() const {
    return overlay_ && !drops_overlay() ? overlay_->kept : "";
  }

  /// Or, before there are any, every source that could name them. Such servers may be gone already,
  /// and this plan revokes them.
  [[nodiscard]] bool removes_most_keepers() const {
    const Rights running = table_in(client_.log().facts()).value_or(Rights{});
    const auto stays = [this](const Rights::Host& host) {
      const auto planned = std::ranges::find(plan_.hosts, host.name, &PlannedHost::name);
      return planned != plan_.hosts.end() && planned->role == host.role;
    };
    const std::vector<Keeper>& keepers = client_.log().keepers();
    const auto counts = [&](const Rights::Host& host) {
      return keepers.empty() ? host.role == Role::kSource
                             : std::ranges::count(keepers, host.name, &Keeper::name) > 0;
    };
    const auto leaves = [&](const Rights::Host& host) { return counts(host) && !stays(host); };
    const auto leaving = static_cast<size_t>(std::ranges::count_if(running.hosts, leaves));
    if (!keepers.empty()) return leaving >= majority_of(keepers.size());
    return leaving > 0 && std::cmp_equal(leaving, std::ranges::count_if(running.hosts, counts));
  }

  /// Whether a lone keeper waits for nothing but hosts that this plan revokes.
  bool removes_all_awaited() {
    const std::vector<Keeper> awaited = client_.read(DeskRequest::Kind::kRead).awaited;
    return !awaited.empty() && std::ranges::all_of(awaited, [this](const Keeper& host) {
      const std::string name(key_name(host.name));
      return client_.log().facts().contains(fact::key(fact::kHost, name)) &&
             std::ranges::count(plan_.hosts, name, &PlannedHost::name) == 0;
    });
  }

  [[nodiscard]] std::vector<ControlRecord> new_revocations() const {
    std::vector<ControlRecord> news;
    std::ranges::copy_if(admitted_.revocations, std::back_inserter(news),
                         std::bind_front(&RevocationSet::is_news, &revoked_));
    return news;
  }

  [[nodiscard]] std::vector<Edit> edits_for_left_revoked() const {
    FactMap wanted;
    for (const KeyDates by_hand(layout_.admitting_key); const Certificate& key : admitted_.hosts) {
      if (const UtcTime until = by_hand.revoked_until(key.name); key.issued <= until)
        wanted.apply(std::array{Edit{fact::key(kLeftRevoked, key.name), pack(until)}});
    }
    return client_.log().facts().edits_towards(wanted, kLeftRevoked);
  }

  static bool any_receipt(const PlanReceipt& /*receipt*/) { return true; }

  /// With the matches' ends as they are in force, before and after.
  [[nodiscard]] std::string changes() const {
    const Renames renames = renames_between(running_.matches, wanted_.matches);
    const FactMap before = renamed(facts_, renames);
    FactMap after = facts_;
    after.apply(edits_for_next_table(facts_, next_table(), client_.date()));
    std::string lines;
    for (const auto& [former, later] : renames)
      lines += fmt::format("  the match {} is now called {}\n", former, later);
    return lines + describe_plan_changes(with_moved_ends(before), with_moved_ends(after));
  }

  /// Servers that have all lost their disks know only the plan, but running edges know more.
  std::string describe_lost_decisions() {
    const auto is_ahead = [this](const PlannedHost& host) {
      const auto receipt = receipts_.find(node_id(host.name));
      const Position& own = client_.log().position();
      return host.role == Role::kEdge && receipt != receipts_.end() &&
             receipt->second.position.has_keepers &&
             std::tie(receipt->second.position.generation, receipt->second.position.edition) >
                 std::tie(own.generation, own.edition);
    };
    if (std::ranges::none_of(plan_.hosts, is_ahead)) return {};
    // They may only have heard of a command that has come since this one began.
    client_.read(DeskRequest::Kind::kRead);
    std::vector<std::string> names;
    for (const PlannedHost& host : plan_.hosts | std::views::filter(is_ahead))
      names.push_back(host.name);
    if (names.empty()) return {};
    return fmt::format(
        "The servers lack decisions that are held at {}. Give the commands since the last plan "
        "again.\n",
        fmt::join(names, ", "));
  }

  Standing survey() {
    const Expectation expectation(plan_, layout_, admitted_, visit_.key(),
                                  client_.log().position());
    receipts_ = visit_.call_roll(expectation.hosts(), kWaitForReceipts, any_receipt);
    const std::vector<HostStanding> hosts = expectation.judge(receipts_);
    for (const HostStanding& host : hosts) {
      if (host.state == State::kInForce) unchanged_.insert(node_id(host.name));
      if (host.state == State::kOwnFile && !given_.force) with_own_file_.insert(node_id(host.name));
    }
    lost_decisions_ = describe_lost_decisions();
    std::string lines = changes();
    for (const auto& [name, issued] : unlisted()) {
      if (is_operator(name) && admitted_.find(name) == nullptr)
        lines += fmt::format("  the operator {} is revoked\n", name.substr(1));
    }
    return {lines, hosts, rights_over_plan()};
  }

  [[nodiscard]] Objections objections() const {
    Objections all;
    if (const std::string change = unknown_change(); !change.empty()) {
      all.add_about(fmt::format("the plans of {} and {}", date_text(running_.planned_at),
                                date_text(running_.applied_at)),
                    "this folder does not know of " + change);
    }
    const Rights& table = overlay_ ? overlay_->table : wanted_;
    if (!plan_.rights && table.is_open_to_all() && !running_.is_open_to_all())
      all.add("the plan has no [[rights]]", "  every edge would get every feed\n");
    if (overlay_) {
      all.add("the plan would undo what commands have done", overlay_->undone);
      all.add("two matches would share a feed", overlay_->overlaps);
    }
    all.add("extra time would make two matches share a feed",
            describe_new_overlaps(facts_, edits_for_next_table(facts_, table, client_.date()),
                                  client_.date()));
    return all;
  }

  /// All that this run would undo if it went ahead.
  [[nodiscard]] Objections undone() const {
    Objections all = objections();
    if (overlay_ && drops_overlay()) all.add_unworded(overlay_->kept);
    return all;
  }

  [[nodiscard]] bool must_refuse() const {
    if (!given_.force) return !objections().empty();
    return exists(refusal_file()) && undone().goes_beyond(Objections::load(refusal_file()));
  }

  void refuse(Standing standing) const {
    Objections all = objections();
    if (given_.force) all.add_about("", "--force would now undo more than the last refusal listed");
    standing.over_plan = overlay_ ? overlay_->kept : "";
    all.add_unworded(standing.over_plan);
    all.save(refusal_file());
    print(
        standing, false,
        fmt::format("Nothing was changed, since {}Change the plan, or undo that by a command, or "
                    "add {} to make these changes:",
                    all.text(), standing.over_plan.empty() ? "--force" : "--force --keep-grants"));
  }

  /// What this folder has never heard of, and its plan could undo; or nothing.
  [[nodiscard]] std::string unknown_change() const {
    if (has_changed_since()) {
      return fmt::format("the change by {} at {}", stamp_->signed_by, date_text(stamp_->serial));
    }
    // This folder's rights file may have been taken since, but that replaces no host's part.
    if (!knows_table(admitted_, running_.applied_at) &&
        admitted_.rights.read().value_or(FiledTable{}).rights().applied_at != running_.applied_at)
      return "the plan that was applied at " + date_text(running_.applied_at);
    // An edge is left as it is, but the rest of a plan may depend on a server's part.
    for (const PlannedHost& host : plan_.hosts) {
      if (host.role != Role::kEdge && with_own_file_.contains(node_id(host.name)))
        return "a change to the file of " + host.name;
    }
    return {};
  }

  /// Whether applying the plan could undo something that this folder does not know of.
  [[nodiscard]] bool has_changed_since() const {
    const auto is_known = std::bind_front(knows_table, std::cref(admitted_));
    if (!stamp_ || is_known(stamp_->serial)) return false;
    if (!is_known(running_.applied_at) || !is_known(running_.planned_at)) return true;
    return !overlay_ && !describe_rights_changes(running_, wanted_).empty();
  }

  /// This folder's last plan may have come into force after its command had ended.
  void recall_unconfirmed_revocations() {
    const Authority* authority = std::get_if<Authority>(&signer_);
    if (authority == nullptr) return;
    const std::vector<ControlRecord> known = admitted_.revocations;
    for (const auto& [record, plan] : PlanRevocation::all_in(client_.log().facts())) {
      if (plan == admitted_.unconfirmed && record.kind == RecordKind::kRevocation &&
          record.is_genuine(checker_for(signer_)))
        admitted_.revoke(*authority, record.subject, record.version);
    }
    if (admitted_.revocations != known) admitted_.save(list_file());
  }

  /// Makes, renews and revokes keys, if it has the admitting key. Returns what to tell the
  /// operator.
  std::string admit() {
    std::string notes;
    std::string hindrance = "only the admitting key can change that";
    if (std::holds_alternative<Authority>(signer_) && exists(layout_.admitting_key)) {
      certify_enrolled(client_.log().facts(), revoked_, std::get<Authority>(signer_), layout_,
                       admitted_, utc_now());
      auto [keys, list, finish] = plan_keys(plan_, layout_, utc_now(), revoked_);
      finish_keys_ = std::move(finish);
      for (const std::string& note : keys.notes) notes += note + "\n";
      notes += note_renewals(std::exchange(admitted_, std::move(list)));
      hindrance =
          "its key file is missing or revoked; put the right one back, or replace it with "
          "`lockstep plan`";
    }
    if (const std::string need = need_for_keys(); !need.empty()) {
      throw std::runtime_error(
          fmt::format("nothing was changed, since {}, and {}", need, hindrance));
    }
    notes += revoke_the_unlisted();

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

  /// A folder that came back from a copy has never heard of the hosts and operators that were added
  /// since. With each name goes the latest date that its key may bear.
  [[nodiscard]] std::map<std::string, UtcTime> unlisted() const {
    std::map<std::string, UtcTime> names;
    const UtcTime planned = std::max(running_.planned_at, running_.applied_at);
    for (const Rights::Host& host : running_.hosts) {
      if (!is_taker(host.name) &&
          !std::ranges::binary_search(wanted_.hosts, host.name, {}, &Rights::Host::name) &&
          !has_revoked_listed(admitted_, running_, host.name))
        names[host.name] = planned;
    }
    for (const auto& [name, key] : known_operators(client_.log(), admitted_.authority, revoked_)) {
      if (std::ranges::count(plan_.operators, name.substr(1)) == 0 &&
          key.issued > admitted_.revoked_until(name))
        names[name] = std::max(planned, key.issued);
    }
    return names;
  }

  std::string revoke_the_unlisted() {
    std::string notes;
    for (const auto& [name, issued] : unlisted()) {
      const Authority* authority = std::get_if<Authority>(&signer_);
      if (authority == nullptr) {
        throw std::runtime_error(fmt::format(
            "nothing was changed, since {} would leave the plan, and only the admitting key can "
            "revoke it",
            name));
      }
      admitted_.revoke(*authority, name, std::max(utc_now(), issued));
      notes += fmt::format("{} is not in this plan, so its key is revoked.\n", name);
    }
    return notes;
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
    return need_for_revocations();
  }

  [[nodiscard]] std::string need_for_revocations() const {
    for (const PlannedHost& host : plan_.hosts) {
      const Certificate* key = admitted_.find(host.name);
      if (key != nullptr && host.public_key && *host.public_key != PublicHalf::of(*key))
        return fmt::format("{} has a new public_key and its last is not revoked", host.name);
    }
    for (const Certificate& key : admitted_.operators) {
      if (std::ranges::count(plan_.operators, key.name.substr(1)) == 0) {
        return fmt::format("the operator {} has left the plan and is not revoked",
                           key.name.substr(1));
      }
    }
    return {};
  }

  /// Whether the log has a part for the host that says what a new one would.
  [[nodiscard]] bool has_its_part(const Decisions& running, const PlannedHost& host) const {
    const auto receipt = receipts_.find(node_id(host.name));
    if (!unchanged_.contains(node_id(host.name)) || receipt->second.file_stamp ||
        receipt->second.key_issued != admitted_.find(host.name)->issued) {
      return false;
    }
    // An operator's part ends with their key, so it is always replaced.
    const auto part = SealedPart::from_pages(running.part_pages(host.name, false));
    return part && part->version == receipt->second.part_version &&
           running.part_pages(host.name, true).empty();
  }

  /// Says which file of the host's own its settings may replace.
  [[nodiscard]] std::string ending_for(const PlannedHost& host) const {
    if (given_.force) return std::string(HostPart::kForced);
    const auto receipt = receipts_.find(node_id(host.name));
    const bool runs_by_part = receipt != receipts_.end() && !receipt->second.file_stamp;
    if (host.role != Role::kEdge || runs_by_part) return {};
    return std::string(HostPart::kReplaces) +
           former_checksum_in(text_or_nothing(layout_.stem_of(host.name) += ".toml"));
  }

  std::vector<Edit> edits_for_parts(UtcTime version) {
    const FactMap& facts = client_.log().facts();
    const Decisions running(client_.log().position(), facts);
    std::vector<Edit> edits;
    for (const auto& [key, value] : facts.under(fact::kForHost)) {
      if (!std::ranges::binary_search(wanted_.hosts, fact::word(key, 1), {}, &Rights::Host::name))
        edits.push_back({key});
    }
    for (const PlannedHost& host : plan_.hosts) {
      if (has_its_part(running, host)) continue;
      const NodeId id = node_id(host.name);
      unchanged_.erase(id);
      HostPart part = part_of(host);
      *part.settings += ending_for(host);
      if (with_own_file_.contains(id)) {
        part.settings.reset();
        // By this part, every later run knows of the edit. Another folder's file is no edit.
        const PlanReceipt& receipt = receipts_.at(id);
        if (receipt.key_issued >= part.certificate.issued &&
            !std::ranges::binary_search(admitted_.stamps, receipt.file_stamp.value_or(UtcTime{}))) {
          unchanged_.insert(id);
          continue;
        }
      }
      std::ranges::move(edits_for_part(host.name, seal_part(part.bytes(), part.certificate,
                                                            random_seed(), signer_, version)),
                        std::back_inserter(edits));
    }
    return edits;
  }

  /// The level that every planned host speaks. It is zero unless all of them have answered.
  [[nodiscard]] std::uint16_t common_wire_level() const {
    if (receipts_.size() < plan_.hosts.size()) return 0;
    return std::ranges::min(std::views::values(receipts_), {}, &PlanReceipt::wire_level).wire_level;
  }

  /// Later than every part, and than every host's file, since a host takes no older part.
  [[nodiscard]] UtcTime next_version(std::span<const FiledTable> previous) const {
    UtcTime date = admitted_.after_stamps(
        std::max({utc_now(), admitted_.unconfirmed + 1ns, running_.applied_at + 1ns}));
    for (const auto& [host, receipt] : receipts_) {
      const UtcTime stamp = receipt.file_stamp.value_or(UtcTime{});
      if (stamp < date + kFurthestStamp) date = std::max(date, stamp + 1ns);
    }
    return next_serial(client_.log().facts(), serial_after(previous, date));
  }

  /// The plan is in force whatever comes of this, and the next one tries again.
  std::string retire_first_keys() {
    if (!finish_keys_) return {};
    const auto draft = [this] {
      return change_to_retire(client_.log().facts(), std::get<Authority>(signer_), admitted_);
    };
    if (draft().edits.empty()) return {};
    visit_.wait(kTimeToRekey);
    try {
      const DeskAnswer answer = client_.decide(signer_, draft);
      require_done(answer);
      return "The " + answer.summary + ".\n";
    } catch (const std::runtime_error& error) {
      return fmt::format("Warning: the keys that enrolled hosts began with may still count: {}.\n",
                         error.what());
    }
  }

  /// Has the revocations confirmed, and hands them to a server that did not take them from the log.
  Outcome revoke() {
    std::vector<ControlRecord> news = new_revocations();
    if (news.empty()) return {Outcome::Kind::kDone};
    return visit_
        .ask({.kind = DeskRequest::Kind::kRevoke, .is_forced = true, .records = std::move(news)})
        .outcome;
  }

  /// Takes in the commands that have come since this one began.
  void follow_commands() {
    const Edit plan = facts_.edit_to_keep(std::string(fact::kPlan));
    note_running_table();
    lay_over_plan();
    const bool is_same_plan = plan == facts_.edit_to_keep(plan.key);
    if ((!overlay_ && !drops_overlay()) || (!is_same_plan && !given_.force) ||
        undone().goes_beyond(named_)) {
      throw std::runtime_error(
          "the plan is not applied, since someone has changed the rights meanwhile; try again");
    }
  }

  /// Returns the version that it signed, and adds to `notes` for the operator.
  UtcTime publish(std::string& notes) {
    std::vector<FiledTable> previous = admitted_.rights.as_previous();
    Rights table = wanted_;
    table.planned_at = std::max(
        running_.planned_at, previous.empty() ? UtcTime{} : previous.front().rights().planned_at);
    if (stamp_) {
      // The file has only the plan's rights, so it must not pass for a successor of more.
      const TableStamp stamp = rights_over_plan().empty()
                                   ? *stamp_
                                   : TableStamp{std::max(running_.planned_at, running_.applied_at)};
      previous.push_back(
          {stamp, {running_.planned_at, running_.applied_at}, client_.log().position().edition});
    }
    const UtcTime version = table.applied_at = next_version(previous);
    RightsFile file = RightsFile::sign(table, signer_, version, previous);
    const FiledTable filed = file.read().value();
    std::vector<Edit> parts = edits_for_parts(version);
    for (const ControlRecord& record : new_revocations())
      parts.push_back(PlanRevocation{record, version}.edit());
    // An operator's copy of the list may be an old one.
    if (finish_keys_) {
      std::ranges::move(edits_for_left_revoked(), std::back_inserter(parts));
      std::ranges::move(edits_for_operators(client_.log().facts(), admitted_.operators, utc_now()),
                        std::back_inserter(parts));
    }
    // It is noted first, so that a run that is cut short does not look like someone else's.
    Admissions stored = load_admitted();
    stored.unconfirmed = admitted_.unconfirmed = version;
    stored.save(list_file());
    const auto draft = [&] {
      const FactMap& facts = client_.log().facts();
      const TableStamp now = facts.get<TableStamp>(fact::kStamp).value_or(TableStamp{});
      if (now.serial != stamp_.value_or(TableStamp{}).serial ||
          (facts.contains(fact::kPlan) && !facts.edits_towards(facts_, fact::kEnd).empty()))
        follow_commands();
      Change change{.summary = with_remark("the plan is applied", given_.remark),
                    .edits = edits_for_plan(facts, filed, next_table(), client_.date())};
      if (drops_overlay()) change.stated.push_back({std::string(kDropsOverlay)});
      change.edits.insert(change.edits.end(), parts.begin(), parts.end());
      if (const std::uint16_t level = common_wire_level();
          level > facts.get<std::uint16_t>(fact::kWireLevel).value_or(0))
        change.edits.push_back({std::string(fact::kWireLevel), pack(level)});
      return change;
    };
    const DeskAnswer answer = renews_ ? client_.renew(std::get<Authority>(signer_), draft)
                                      : client_.decide(signer_, draft);
    // A server that has the entry obeys it, though a second disk may be lacking. That may be a new
    // host's, which needs its folder.
    if (answer.entries.empty()) require_done(answer);
    if (finish_keys_) finish_keys_();
    admitted_.rights = std::move(file);
    admitted_.save(list_file());
    if (finish_keys_) {
      write_folders(plan_, layout_, utc_now(), revoked_);
      write_inventory(plan_, layout_);
    }
    require_done(answer);
    if (answer.has_begun_log) notes += kHasBegunLog;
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
  Plan plan_;
  Layout layout_;
  Signer signer_;
  Admissions admitted_;
  /// The plan's table, in the order in which the log has it.
  Rights wanted_;
  DeskVisit visit_;
  LogClient client_;
  /// What is in force before this command.
  FactMap facts_;
  std::optional<TableStamp> stamp_;
  Rights running_;
  /// Nothing if the last plan is unknown.
  std::optional<Overlay> overlay_;
  /// What this run was to undo as it began.
  Objections named_;
  /// A line for the operator, or nothing.
  std::string lost_decisions_;
  RevocationSet revoked_;
  /// The hosts that get no new part.
  std::set<NodeId> unchanged_;
  /// Those that keep their own files, and get at most a renewed key.
  std::set<NodeId> with_own_file_;
  /// From the last survey().
  DeskVisit::Receipts receipts_;
  /// The plan begins a new generation of the log, since no vote can be had.
  bool renews_ = false;
  /// Empty unless this folder has the admitting key.
  std::function<void()> finish_keys_;
};

void run_apply(const Arguments& given) {
  Document document(given.file);
  const Plan plan = read_plan(document);
  const FileDescriptor lock = lock_folder(document.folder());
  try {
    Application application(given, plan, document);
    if (!(given.check ? application.check() : application.apply())) throw CLI::RuntimeError(1);
  } catch (const NoServer&) {
    throw std::runtime_error(
        "nothing was changed, since none of the plan's sources and relays answers; if they run at "
        "other addresses, name one with --via");
  }
}

}  // namespace

void add_apply_command(CLI::App& app) {
  const auto given = std::make_shared<Arguments>();
  CLI::App* command = app.add_subcommand("apply", "Put a plan into force on the running hosts");
  command->add_option("PLAN.toml", given->file, "In the folder where `plan` was run")->required();
  command->add_flag("--check", given->check, "Change nothing, and fail unless the hosts match it");
  command->add_flag("--force", given->force,
                    "Even if that undoes someone else's change, or a `grant` or `withdraw`");
  command->add_flag("--keep-grants", given->keep_grants,
                    "With --force, keep what `grant` and `withdraw` have laid over the plan");
  command->add_flag("--json", given->json, "Print JSON");
  command->add_option("--remark", given->remark, "For its entry in the log");
  command->add_option("--caller", given->caller)->group("");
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
