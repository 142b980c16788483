#include "app/plan/rollout.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "app/config/setting_table.h"
#include "app/keys/admissions.h"
#include "app/keys/key_dates.h"
#include "app/keys/key_file.h"
#include "app/keys/own_secret.h"
#include "app/plan/names.h"
#include "app/plan/plan_rights.h"
#include "app/plan/site_pages.h"
#include "core/base/codec.h"
#include "core/base/taker_name.h"
#include "core/control/rights_change.h"
#include "core/crypto/sources_secret.h"

namespace lockstep {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kStamp = "planned_at = ";
constexpr std::string_view kFromThePlan = ", from the plan ";
constexpr std::string_view kFormerly = ", formerly ";
constexpr const char* kEnrolled = ".enrolled";
constexpr size_t kMostStamps = 10'000;
/// So that a key outlasts any tournament that begins after this run.
constexpr Duration kLeastLifeLeft = 24h * 60;

/// Short, since it is used daily on machines that travel.
constexpr Duration kOperatorKeyLife = 24h * 90;
constexpr Duration kLeastOperatorLifeLeft = 24h * 30;

fs::path with_ending(fs::path stem, std::string_view ending) { return stem += ending; }

/// Even as a link that leads nowhere, as to a disk that is not plugged in.
bool is_there(const fs::path& file) { return fs::exists(fs::symlink_status(file)); }

/// What is damaged is written anew, or is no key of this plan's.
template <class Load>
auto or_nothing(Load load) -> decltype(load()) {
  try {
    return load();
  } catch (const std::runtime_error&) {
    return {};
  }
}

/// The line that says when a node's settings were last changed, if its text has one.
std::string stamp_in(const std::string& text) {
  const size_t start = text.find(kStamp);
  return start == std::string::npos ? "" : text.substr(start, text.find('\n', start) + 1 - start);
}

/// The settings that only a restart changes, from one text of a node's file to the next.
std::vector<std::string> needing_restart(const Credentials& key, const std::string& before,
                                         const std::string& after) {
  try {
    Document old_file("node.toml", before);
    Document new_file("node.toml", after);
    return keys_needing_restart(read_config_for(key, old_file), read_config_for(key, new_file));
  } catch (const std::runtime_error&) {
    return {"its last file was damaged"};
  }
}

class Roller {
 public:
  Roller(const Plan& plan, Layout layout, UtcTime now, std::optional<RevocationSet> running = {})
      : plan_(plan), layout_(std::move(layout)), now_(now), running_(std::move(running)) {
    open_authority();
    take_in_files();
    earlier_revocations_ = next_.revocations;
    for (const PlannedHost& host : plan.hosts) {
      const Credentials& key = keys_.emplace_back(key_for(with_enrolled_key(host))).credentials;
      next_.hosts.push_back(key.certificate);
      next_.feeds.insert(next_.feeds.end(), key.feeds.begin(), key.feeds.end());
    }
    admit_operators();
    if (!rollout.lost.empty() && running_) {
      rollout.notes.push_back(fmt::format(
          "The key files of {} are missing, so those keys are not renewed, nor those folders "
          "written. Put them back, or replace them with `lockstep plan`.",
          fmt::join(rollout.lost, ", ")));
    } else if (!rollout.lost.empty()) {
      rollout.notes.push_back(fmt::format(
          "The last key of {} is missing, so it is replaced and revoked. A host that still runs "
          "with it is shut out once any source or relay is reloaded: give it its new key first.",
          fmt::join(rollout.lost, ", ")));
    }
    revoke_the_removed();
    note_known_passphrases();
    sign_rights();
  }

  void compare_files() {
    for (size_t index = 0; index < plan_.hosts.size(); ++index) compare_files(index);
  }

  /// Adds what a run that was cut short did not get to say.
  void recall_untold() {
    if (!is_there(untold_file())) return;
    const Bytes content = read_wrapped(untold_file(), FileKind::kSteps);
    Reader reader(content);
    for (const HostChange& untold : reader.take<std::vector<HostChange>>()) {
      const auto change = std::ranges::find(rollout.changes, untold.host, &HostChange::host);
      if (change == rollout.changes.end()) {
        if (untold.step == Step::kStop) rollout.changes.push_back(untold);
      } else if (untold.step != Step::kStop && untold.step >= change->step) {
        *change = untold;
      }
    }
    for (std::string& note : reader.take<std::vector<std::string>>()) {
      if (!contains(rollout.notes, note)) rollout.notes.push_back(std::move(note));
    }
  }

  void keep_until_told() const {
    write_wrapped(untold_file(), FileKind::kSteps, "Run `lockstep plan` again to see them.",
                  encode(rollout.changes, rollout.notes), IfExists::kReplace);
  }
  [[nodiscard]] fs::path untold_file() const { return list_file().replace_extension(".steps"); }

  void write() const {
    if (is_first_run_) save_authority(layout_.admitting_key, authority_, IfExists::kRefuse);
    // A key that is listed and not there counts as lost, so the new ones are listed last.
    Admissions meanwhile = last_;
    meanwhile.revocations = next_.revocations;
    meanwhile.rights = next_.rights;
    meanwhile.stamps = next_.stamps;
    meanwhile.save(list_file());
    for (const auto& write_one : revoking_writes_) write_one();
    for (const auto& write_one : writes_) write_one();
    next_.save(list_file());
  }

  /// Whoever this run revokes stays on the list as before, and keeps its files.
  void write_all_but_revocations() const {
    Admissions meanwhile = next_;
    meanwhile.revocations = earlier_revocations_;
    const auto is_revoked = [this](const Certificate& key) { return revoked_.contains(key.name); };
    for (const auto keys : {&Admissions::hosts, &Admissions::feeds, &Admissions::operators}) {
      std::erase_if(meanwhile.*keys, is_revoked);
      std::ranges::copy_if(last_.*keys, std::back_inserter(meanwhile.*keys), is_revoked);
    }
    for (const auto& write_one : writes_) write_one();
    meanwhile.save(list_file());
  }

  void write_revocations() const {
    Admissions meanwhile = Admissions::load(list_file()).value_or(last_);
    meanwhile.revocations = next_.revocations;
    meanwhile.save(list_file());
    for (const auto& write_one : revoking_writes_) write_one();
  }

  [[nodiscard]] const Admissions& list() const { return next_; }

  Rollout rollout;

 private:
  struct HostKey {
    Credentials credentials;
    bool is_new = false;
    bool is_left_alone = false;
  };

  [[nodiscard]] fs::path list_file() const {
    return Admissions::file_beside(layout_.admitting_key);
  }
  [[nodiscard]] fs::path file_of(const std::string& host, std::string_view ending) const {
    return with_ending(layout_.stem_of(host), ending);
  }

  [[noreturn]] void refuse_stranger(const fs::path& file) const {
    throw std::runtime_error(fmt::format(
        "{} belongs to {}. Nothing was written. Put the plan's name and its admitting key back; or "
        "to start afresh, with a new key at every host, use an empty folder",
        file.string(),
        is_first_run_ ? "an admitting key, but " + layout_.admitting_key.string() + " is missing"
                      : "another admitting key than " + layout_.admitting_key.string()));
  }

  void open_authority() {
    const std::string file = layout_.admitting_key.string();
    is_first_run_ = !is_there(file);
    authority_ = is_first_run_ ? Authority{plan_.name, random_seed()} : load_authority(file);
    if (authority_.feed != plan_.name) {
      throw std::runtime_error(
          fmt::format("{} was made for {}; give the plan that name", file, authority_.feed));
    }
    last_.authority = SigningKey(authority_.secret).public_key();
    if (const std::optional<Admissions> list = Admissions::load(list_file())) {
      if (list->authority != last_.authority) refuse_stranger(list_file());
      last_ = *list;
    } else if (is_first_run_) {
      rollout.notes.push_back(
          fmt::format("{} admits hosts. Keep it off them, and keep a copy of it and of {}.", file,
                      list_file().filename().string()));
    } else {
      rollout.notes.push_back(fmt::format(
          "There was no {}. Any host that this key admitted before, and that is not in the plan, "
          "keeps its access until `lockstep keys revoke`.",
          list_file().string()));
    }
    next_ = last_;
    next_.hosts.clear();
    next_.feeds.clear();
    next_.operators.clear();
  }

  /// The list may have come back from a copy, and be older than the hosts' files beside it.
  void take_in_files() {
    const Credentials any_node = checker_for(authority_);
    for (const std::string& name : names_with_files()) {
      const bool is_planned = std::ranges::count(plan_.hosts, name, &PlannedHost::name) > 0;
      if (const fs::path file = file_of(name, ".revocations"); is_there(file)) {
        for (const ControlRecord& record : or_nothing([&] { return load_revocations(file); })) {
          if (record.version > next_.revoked_until(record.subject) && record.is_genuine(any_node)) {
            next_.revoke(authority_, record.subject, record.version);
          }
        }
      }
      if (is_planned || is_admitted_by_hand(name)) continue;
      const Credentials key = or_nothing([&] { return load_as_admitted(file_of(name, ".key")); });
      if (key.authority != last_.authority || key.certificate.name != name ||
          key.certificate.issued == by_hand_.latest_key(name))
        continue;
      const auto listed = std::ranges::find(last_.hosts, name, &Certificate::name);
      if (listed == last_.hosts.end()) {
        last_.hosts.push_back(key.certificate);
      } else if (key.certificate.issued > listed->issued) {
        *listed = key.certificate;
      }
    }
  }

  [[nodiscard]] std::set<std::string> names_with_files() const {
    std::set<std::string> names;
    const fs::path stem = layout_.stem_of("NAME");
    const bool has_own_folder = stem.filename() != "NAME";
    const fs::path folder = has_own_folder ? stem.parent_path().parent_path() : stem.parent_path();
    std::error_code no_folder_yet;
    for (const auto& entry : fs::directory_iterator(folder, no_folder_yet)) {
      names.insert(has_own_folder ? entry.path().filename() : entry.path().stem());
    }
    return names;
  }

  [[nodiscard]] bool is_admitted_by_hand(const std::string& name) const {
    const std::string text = text_or_nothing(file_of(name, ".toml"));
    return !text.empty() && text.find(kFromThePlan) == std::string::npos;
  }

  void revoke(const Certificate& key) {
    revoked_.insert(key.name);
    next_.revoke(authority_, key.name, std::max({now_, key.issued, by_hand_.latest_key(key.name)}));
  }

  [[nodiscard]] UtcTime revoked_until(const std::string& name) const {
    return std::max(next_.revoked_until(name), by_hand_.revoked_until(name));
  }

  /// Whether `key` still fits `host`. It may cover feeds that have left the plan, and one that was
  /// revoked by hand is not replaced unasked.
  [[nodiscard]] bool fits(const Credentials& key, const PlannedHost& host) const {
    const Certificate& own = key.certificate;
    return own.role == host.role && own.issued > next_.revoked_until(host.name) &&
           own.expires > now_ + kLeastLifeLeft &&
           (host.role != Role::kSource || std::ranges::all_of(plan_.feeds, [&](const auto& feed) {
              return key.for_feed(feed).has_value() == contains(host.feeds, feed);
            }));
  }

  /// A copy of the host's folder must not take the place of a good key.
  void mind_revocation_by_hand(const Certificate& key, const fs::path& file) {
    const UtcTime revoked = by_hand_.revoked_until(key.name);
    if (key.issued > revoked || key.issued <= next_.revoked_until(key.name)) return;
    if (by_hand_.latest_key(key.name) > revoked) {
      throw std::runtime_error(fmt::format(
          "{} was revoked, and `lockstep keys admit` has made another key for {}. Nothing was "
          "written. Copy that one there; or delete the file, to give the host a new key again",
          file.string(), key.name));
    }
    rollout.notes.push_back(fmt::format(
        "{} was revoked, so {} cannot play. Take it out of the plan; or delete the file, to give "
        "it a new key.",
        file.string(), key.name));
  }

  std::optional<Credentials> held_key(const PlannedHost& host, const fs::path& file) {
    if (!is_there(file)) return std::nullopt;
    Credentials held = load_as_admitted(file);
    if (held.authority != last_.authority) refuse_stranger(file);
    if (held.certificate.name != host.name) {
      throw std::runtime_error(
          fmt::format("{} is the key of {}; move it away", file.string(), held.certificate.name));
    }
    mind_revocation_by_hand(held.certificate, file);
    return held;
  }

  /// Returns whether the plan has given the host another `public_key`, or taken it away.
  bool revoke_if_replaced(const PlannedHost& host, const Certificate& last,
                          const std::optional<Credentials>& held) {
    const bool is_replaced =
        host.public_key ? *host.public_key != PublicHalf::of(last) : held && lacks_secret(*held);
    if (!is_replaced) return false;
    if (const Certificate* planned = last_.find(host.name);
        planned != nullptr && host.public_key == PublicHalf::of(*planned) &&
        planned->issued <= by_hand_.revoked_until(host.name)) {
      throw std::runtime_error(
          fmt::format("the public_key of {} in the plan was revoked, and the host has another. "
                      "Nothing was written. Put its new public_key into the plan",
                      host.name));
    }
    revoke(last);
    rollout.notes.push_back(fmt::format(
        "The public_key of {} has changed, so its last key is revoked. Give it its new folder.",
        host.name));
    return true;
  }

  [[nodiscard]] HostKey left_alone(const Certificate& listed) const {
    Credentials key{last_.authority, listed};
    std::ranges::copy_if(last_.feeds, std::back_inserter(key.feeds),
                         [&](const Certificate& feed) { return feed.name == listed.name; });
    return {.credentials = key, .is_left_alone = true};
  }

  /// As when the folder has come back from a copy.
  [[nodiscard]] bool is_revoked_unawares(const Certificate& key) const {
    return running_ && running_->covers(key.name, key.issued) &&
           key.issued > revoked_until(key.name);
  }

  /// By hand, and with no later key of that name.
  [[nodiscard]] bool is_secret_revoked(const Certificate& key) const {
    return std::max(key.issued, by_hand_.latest_key(key.name)) <= by_hand_.revoked_until(key.name);
  }

  HostKey left_revoked(const fs::path& file, const Credentials& key) {
    rollout.notes.push_back(fmt::format(
        "The secret of {} is revoked, so it needs a new public_key.", key.certificate.name));
    return is_there(file) ? HostKey{key} : written(file, key);
  }

  [[nodiscard]] PlannedHost with_enrolled_key(PlannedHost host) const {
    const auto own = parse_public_text(text_or_nothing(enrolled_file(layout_, host.name)));
    if (!own || host.public_key || host.role != Role::kEdge) return host;
    const Credentials held =
        or_nothing([&] { return load_as_admitted(file_of(host.name, ".key")); });
    if (PublicHalf::of(held.certificate) == own) host.public_key = own;
    return host;
  }

  HostKey key_for(const PlannedHost& host) {
    const fs::path file = file_of(host.name, ".key");
    std::optional<Credentials> held = held_key(host, file);
    const Certificate* before = last_.find(host.name);
    if (held && (before == nullptr || held->certificate.issued > before->issued)) {
      before = &held->certificate;
    }
    if (before != nullptr && host.public_key == PublicHalf::of(*before) &&
        (!held || held->certificate != *before)) {
      // Its file holds no secret, so nothing is lost with it.
      held = Credentials{last_.authority, *before};
      if (fits(*held, host)) return written(file, *held);
    }
    const bool is_replaced = before != nullptr && revoke_if_replaced(host, *before, held);
    // A key that is not where it was put may be anywhere.
    const bool is_lost =
        before != nullptr && !is_replaced && (!held || held->certificate != *before);
    if (is_lost) rollout.lost.push_back(host.name);
    if (is_lost && running_) return left_alone(*before);
    if (is_lost || (before != nullptr && before->role != host.role)) revoke(*before);
    if (held && is_revoked_unawares(held->certificate)) {
      rollout.notes.push_back(fmt::format(
          "The set has revoked {0}, so do not install it. Copy the key that {1} runs with there, "
          "and apply again; or delete the file and run `lockstep plan`, to give {1} another.",
          file.string(), host.name));
      return {.credentials = *held, .is_left_alone = true};
    }
    // Another certificate for the same secret would undo the revocation.
    if (held && !is_replaced && host.public_key && is_secret_revoked(held->certificate)) {
      return left_revoked(file, *held);
    }
    if (!held || is_lost || !fits(*held, host)) return written(file, next_key(host, held, before));
    return kept(host, file, *held);
  }

  HostKey kept(const PlannedHost& host, const fs::path& file, Credentials held) {
    // Without that secret, which 0.3.0 did not give, an only server's log is lost with its key.
    const bool is_only_server =
        host.role == Role::kSource &&
        std::ranges::count(plan_.hosts, Role::kEdge, &PlannedHost::role) + 1 ==
            std::ssize(plan_.hosts);
    if (!is_only_server || held.sources_secret || lacks_secret(held)) return {held};
    held.sources_secret = sources_secret_of(authority_);
    return written(file, held);
  }

  Credentials next_key(const PlannedHost& host, const std::optional<Credentials>& held,
                       const Certificate* before) {
    if (held && host.role == Role::kSource) note_lost_feeds(*held, host);
    const UtcTime issued = std::max(
        {now_, revoked_until(host.name) + 1ns, before != nullptr ? before->issued + 1ns : now_});
    // A host that keeps its secret can be sent its new certificate by `lockstep apply`.
    const bool is_sound = held && held->certificate.issued > revoked_until(host.name);
    const SecretSeed secret = is_sound ? held->secret : random_seed();
    // On a machine whose date is behind, the new key must not end before the old one.
    const UtcTime expires = std::max(now_ + kKeyLife, before != nullptr ? before->expires : now_);
    if (host.public_key)
      return admit_public_half(authority_, host.name, host.role, *host.public_key, issued, expires);
    return host.role == Role::kSource
               ? authority_.admit_source(host.name, host.feeds, secret, issued, expires)
               : authority_.admit(host.name, host.role, secret, issued, expires);
  }

  HostKey written(const fs::path& file, const Credentials& key) {
    auto& writes = revoked_.contains(key.certificate.name) ? revoking_writes_ : writes_;
    writes.emplace_back([file, key] {
      fs::create_directories(file.parent_path());
      save_credentials(file, key);
    });
    return {key, true};
  }

  /// To revoke the old key now would cut off the source's other feeds until it has the new one.
  void note_lost_feeds(const Credentials& old, const PlannedHost& source) {
    if (old.certificate.issued <= next_.revoked_until(source.name)) return;
    for (const std::string& feed : plan_.feeds) {
      if (!old.for_feed(feed) || contains(source.feeds, feed)) continue;
      rollout.notes.push_back(
          fmt::format("A copy of {0}'s old key could still publish {1}. Once {0} is reloaded, run: "
                      "lockstep keys "
                      "revoke {2} {0} --keep {3}",
                      source.name, feed, layout_.admitting_key.string(),
                      file_of(source.name, ".key").string()));
    }
  }

  /// A key's file is handed to its operator, so it is not missed here.
  void admit_operators() {
    for (const Certificate& key : last_.operators) {
      if (!contains(plan_.operators, key.name.substr(1))) {
        revoke(key);
        rollout.notes.push_back(
            fmt::format("The operator {}'s key is revoked.", key.name.substr(1)));
      }
    }
    for (const std::string& person : plan_.operators) {
      const std::string name = kOperatorMark + person;
      const Certificate* before = last_.find(name);
      if (before != nullptr && before->issued > next_.revoked_until(name) &&
          before->expires > now_ + kLeastOperatorLifeLeft) {
        next_.operators.push_back(*before);
        continue;
      }
      const Credentials key = authority_.admit(name, Role::kEdge, random_seed(),
                                               std::max(now_, next_.revoked_until(name) + 1ns),
                                               now_ + kOperatorKeyLife);
      const fs::path file = layout_.admitting_key.parent_path() / (person + ".operator-key");
      next_.operators.push_back(key.certificate);
      writes_.emplace_back([file, key] { save_credentials(file, key); });
      rollout.notes.push_back(fmt::format("Give {} to {}. It lasts until {}.", file.string(),
                                          person, date_text(key.certificate.expires)));
    }
  }

  void revoke_the_removed() {
    for (const Certificate& key : last_.hosts) {
      if (std::ranges::count(plan_.hosts, key.name, &PlannedHost::name) > 0) continue;
      revoke(key);
      rollout.changes.push_back(
          {key.name, Step::kStop, "removed; it is shut out once a source or relay is reloaded"});
      revoking_writes_.emplace_back([this, name = key.name] {
        for (const char* ending : {".toml", ".key", ".rights", ".revocations", kEnrolled}) {
          fs::remove(file_of(name, ending));
        }
        std::error_code not_empty;
        fs::remove(layout_.stem_of(name).parent_path(), not_empty);
      });
    }
  }

  /// Servers and operators hold every taker's passphrase, and a hub those of its own.
  void note_known_passphrases() {
    if (revoked_.empty() || plan_.takers.empty()) return;
    const bool knows_all = std::ranges::any_of(revoked_, [this](const std::string& name) {
      const Certificate* key = last_.find(name);
      return is_operator(name) || (key != nullptr && key->role != Role::kEdge);
    });
    std::set<std::string> takers;
    for (const FiledTable& table : last_.rights.as_previous()) {
      for (const Rights::Host& host : table.rights().hosts) {
        if (revoked_.contains(std::string(carrier_of(host.name))))
          takers.emplace(site_of_taker(host.name));
      }
    }
    std::vector<std::string> known;
    for (const auto& [name, taker] : plan_.takers) {
      if (knows_all || takers.contains(name)) known.push_back(name);
    }
    if (known.empty()) return;
    rollout.notes.push_back(fmt::format(
        "Whoever has a revoked key's files can know the passphrases of {}. To replace one, give "
        "that taker a `passphrase` in a later plan.",
        fmt::join(known, ", ")));
  }

  /// Running nodes hold on to a table until a later one replaces it.
  void sign_rights() {
    Rights wanted = table_to_sign(plan_);
    const std::vector<FiledTable> previous = last_.rights.as_previous();
    std::optional<Rights> last;
    if (!previous.empty()) last = previous.front().rights();
    if (last && is_same_plan(*last, wanted) && !next_.has_revoked_signer(last_.rights)) return;
    wanted.planned_at = serial_after(previous, now_);
    wanted.applied_at = last ? last->applied_at : UtcTime{};
    next_.rights = RightsFile::sign(wanted, authority_, wanted.planned_at, previous);
    if (plan_.rights || !last || last->is_open_to_all()) return;
    if (!running_) {
      throw std::runtime_error(
          "with no [[rights]], every edge would get every feed. Nothing was written. If that is "
          "meant, give feeds = \"*\" to \"*\"; to grant nothing, write rights = [] at the top");
    }
    rollout.notes.emplace_back("With no [[rights]], every edge has every feed.");
  }

  /// Sources and relays get the signed records, and pass them on. Returns the line that names them.
  template <class Content>
  std::string add_signed(const PlannedHost& host, const std::string& key, const Content& content,
                         Content (*load)(const fs::path&),
                         void (*save)(const fs::path&, const Content&),
                         std::vector<std::string>& changed) {
    if (host.role == Role::kEdge || content.empty()) return {};
    const fs::path file = file_of(host.name, "." + key);
    if (!is_there(file) || load(file) != content) {
      changed.push_back(key);
      writes_.emplace_back([file, &content, save] { save(file, content); });
    }
    return fmt::format("{} = \"{}\"\n", key, file.filename().string());
  }

  /// By it, a host knows that an earlier part is outdated, and another folder that it is behind.
  UtcTime new_stamp() {
    if (next_.stamps == last_.stamps) {
      const UtcTime serial = next_.rights.read().value_or(FiledTable{}).stamp.serial;
      next_.stamps.push_back(next_.after_stamps(std::max(now_, serial)));
      if (next_.stamps.size() > kMostStamps) next_.stamps.erase(next_.stamps.begin());
    }
    return next_.stamps.back();
  }

  std::string stamp_for(const PlannedHost& host, const std::string& former_checksum) {
    return fmt::format("{}{}{}{}{}\n", kStamp, new_stamp().time_since_epoch().count(),
                       checksum_comment(meaning_of(host.text)),
                       former_checksum.empty() ? "" : kFormerly, former_checksum);
  }

  void compare_files(size_t index) {
    const PlannedHost& host = plan_.hosts[index];
    const HostKey& key = keys_[index];
    if (key.is_left_alone) return;
    const fs::path file = file_of(host.name, ".toml");
    const fs::path key_file = file_of(host.name, ".key");
    std::vector<std::string> changed;
    if (key.is_new) changed.emplace_back("new key");
    std::string text = fmt::format(
        "# The {} {}{}{}. Edit that: its next run replaces this file.\nkey = "
        "\"{}\"\n",
        to_string(host.role), host.name, kFromThePlan, plan_.name, key_file.filename().string());
    text += add_signed(host, "rights", next_.rights, load_rights, save_rights, changed);
    text += add_signed(host, "revocations", next_.revocations, load_revocations, save_revocations,
                       changed);
    const std::string old_text = text_or_nothing(file);
    text += old_text.ends_with(host.text) && meaning_of(old_text) == meaning_of(host.text)
                ? stamp_in(old_text)
                : stamp_for(host, former_checksum_in(old_text));
    text += host.text;
    if (text != old_text) {
      if (!old_text.ends_with(host.text) || changed.empty()) changed.emplace_back("its file");
      writes_.emplace_back([file, text] { write_whole(file, text, IfExists::kReplace); });
    }

    const Certificate* before = last_.find(host.name);
    std::vector<std::string> for_restart;
    if (before != nullptr && before->role != host.role) {
      for_restart = {"new role"};
    } else if (old_text.empty()) {
      for_restart = {"its last file is gone"};
    } else if (text != old_text) {
      for_restart = needing_restart(key.credentials, old_text, text);
    }
    const Step step = before == nullptr && old_text.empty() ? Step::kStart
                      : !for_restart.empty()                ? Step::kRestart
                      : !changed.empty()                    ? Step::kReload
                                                            : Step::kNone;
    const auto reasons = fmt::join(step == Step::kRestart ? for_restart : changed, ", ");
    rollout.changes.push_back(
        {host.name, step, step == Step::kStart ? "" : fmt::to_string(reasons)});
  }

  const Plan& plan_;
  Layout layout_;
  UtcTime now_;
  /// The revocations of the set that the plan is applied to, if it is.
  std::optional<RevocationSet> running_;
  bool is_first_run_ = false;
  Authority authority_;
  KeyDates by_hand_{layout_.admitting_key};
  Admissions last_;
  Admissions next_;
  /// One for each of the plan's hosts.
  std::vector<HostKey> keys_;
  std::vector<std::function<void()>> writes_;
  std::vector<ControlRecord> earlier_revocations_;
  /// The names that this run revokes, and what it does to their files.
  std::set<std::string> revoked_;
  std::vector<std::function<void()>> revoking_writes_;
};

Rollout roll(Roller roller, Writing writing, const std::function<void(const Rollout&)>& tell) {
  roller.compare_files();
  roller.recall_untold();
  if (writing == Writing::kFiles) {
    roller.keep_until_told();
    roller.write();
  }
  if (tell) tell(roller.rollout);
  if (writing == Writing::kFiles) fs::remove(roller.untold_file());
  return roller.rollout;
}

}  // namespace

std::string Rollout::text() const {
  constexpr std::array<std::string_view, 5> kVerbs{"", "Reload", "Restart", "Start", "Stop"};
  std::map<std::pair<Step, std::string>, std::vector<std::string>> groups;
  for (const HostChange& change : changes) {
    if (change.step != Step::kNone) groups[{change.step, change.reason}].push_back(change.host);
  }
  std::string text = groups.empty() ? "No host's files change.\n" : "";
  for (const auto& [group, hosts] : groups) {
    const auto& [step, reason] = group;
    text += fmt::format("{}{}: {}\n", kVerbs.at(static_cast<size_t>(step)),
                        reason.empty() ? "" : " (" + reason + ")", fmt::join(hosts, " "));
  }
  for (const std::string& note : notes) text += note + "\n";
  return text;
}

std::optional<UtcTime> planned_at_in(const std::string& text) {
  const std::string line = stamp_in(text);
  if (line.empty()) return std::nullopt;
  return UtcTime{Duration{std::strtoll(&line[kStamp.size()], nullptr, 10)}};
}

std::string former_checksum_in(const std::string& text) {
  const std::string stamp = stamp_in(text);
  if (!stamp.empty() && !has_checksum(stamp)) return checksum_of(meaning_of(text));
  const size_t mark = stamp.find(kFormerly);
  if (mark == std::string::npos) return {};
  const size_t start = mark + kFormerly.size();
  return stamp.substr(start, stamp.find('\n') - start);
}

Layout layout_of(const Plan& plan, const fs::path& file, fs::path out) {
  if (out.empty()) out = file.parent_path() / "hosts";
  return {.admitting_key = file.parent_path() / (plan.name + ".admitting-key"),
          .stem_of = [out](const std::string& host) { return out / host / "node"; }};
}

fs::path enrolled_file(const Layout& layout, const std::string& host) {
  return layout.stem_of(host) += kEnrolled;
}

fs::path key_beside(const Layout& layout, const fs::path& folder) {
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

std::vector<HostPort> servers_of(const Plan& plan) {
  std::vector<HostPort> places;
  for (const PlannedHost& host : plan.hosts) {
    if (host.role != Role::kEdge) std::ranges::copy(host.addresses, std::back_inserter(places));
  }
  return places;
}

void write_inventory(const Plan& plan, const Layout& layout) {
  std::string text;
  std::optional<Role> group;
  for (const PlannedHost& host : plan.hosts) {
    if (std::exchange(group, host.role) != host.role) {
      text += fmt::format("[{}s]\n", to_string(host.role));
    }
    text += fmt::format("{} ansible_host={}\n", host.name,
                        host.addresses.empty() ? host.name : host.addresses.front().host);
  }
  write_whole(fs::path(layout.admitting_key).replace_extension(".inventory"), text,
              IfExists::kReplace);
  write_site_pages(plan, layout.pages());
}

RightsFile planned_rights(const fs::path& admitting_key) {
  return Admissions::load(Admissions::file_beside(admitting_key)).value_or(Admissions{}).rights;
}

PlannedKeys plan_keys(const Plan& plan, const Layout& layout, UtcTime now,
                      const RevocationSet& revoked) {
  const auto roller = std::make_shared<Roller>(plan, layout, now, revoked);
  roller->write_all_but_revocations();
  return {roller->rollout, roller->list(), [roller] { roller->write_revocations(); }};
}

void write_folders(const Plan& plan, const Layout& layout, UtcTime now,
                   const RevocationSet& revoked) {
  roll(Roller(plan, layout, now, revoked), Writing::kFiles, {});
}

Rollout roll_out(const Plan& plan, const Layout& layout, UtcTime now, Writing writing,
                 const std::function<void(const Rollout&)>& tell) {
  return roll(Roller(plan, layout, now), writing, tell);
}

}  // namespace lockstep
