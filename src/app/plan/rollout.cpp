#include "app/plan/rollout.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <sstream>

#include "app/keys/key_file.h"
#include "app/plan/names.h"
#include "app/plan/plan_rights.h"
#include "core/base/codec.h"

namespace lockstep {
namespace {

namespace fs = std::filesystem;

constexpr Duration kKeyLife = 24h * 365;
/// So that a key outlasts any tournament that begins after this run.
constexpr Duration kLeastLifeLeft = 24h * 60;

/// What earlier runs have signed.
struct Admissions {
  PublicKey authority{};
  /// Each host's newest.
  std::vector<Certificate> hosts;
  std::vector<ControlRecord> revocations;
  std::vector<ControlRecord> rights;

  static auto fields(auto& self) {
    return std::tie(self.authority, self.hosts, self.revocations, self.rights);
  }
};

fs::path with_ending(fs::path stem, std::string_view ending) { return stem += ending; }

/// Even as a link that leads nowhere, as to a disk that is not plugged in.
bool is_there(const fs::path& file) { return fs::exists(fs::symlink_status(file)); }

std::string text_of(const fs::path& file) {
  std::ostringstream text;
  text << std::ifstream(file).rdbuf();
  return text.str();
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
  Roller(const Plan& plan, const Layout& layout, UtcTime now)
      : plan_(plan), layout_(layout), now_(now) {
    open_authority();
    for (const PlannedHost& host : plan.hosts) keys_.push_back(key_for(host));
    revoke_the_removed();
    sign_rights();
    for (size_t index = 0; index < plan.hosts.size(); ++index) compare_files(index);
  }

  void write() const {
    if (is_first_run_) save_authority(layout_.admitting_key, authority_, IfExists::kRefuse);
    write_wrapped(list_file(), FileKind::kAdmissions,
                  "Keep it with the admitting key: it is how a removed host is known.",
                  encode(next_), IfExists::kReplace);
    for (const auto& write_one : writes_) write_one();
  }

  Rollout rollout;

 private:
  struct HostKey {
    Credentials credentials;
    bool is_new = false;
  };

  [[nodiscard]] fs::path list_file() const {
    return fs::path(layout_.admitting_key).replace_extension(".admitted");
  }
  [[nodiscard]] fs::path file_of(const std::string& host, std::string_view ending) const {
    return with_ending(layout_.stem_of(host), ending);
  }
  [[nodiscard]] const Certificate* admitted_before(const std::string& host) const {
    const auto found = std::ranges::find(last_.hosts, host, &Certificate::name);
    return found != last_.hosts.end() ? &*found : nullptr;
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
    if (is_there(list_file())) {
      const auto list = decode<Admissions>(read_wrapped(list_file(), FileKind::kAdmissions));
      if (!list || list->authority != last_.authority) refuse_stranger(list_file());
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
  }

  /// Up to when the keys of `host` are revoked.
  [[nodiscard]] UtcTime revoked_until(const std::string& host) const {
    const auto found = std::ranges::find(next_.revocations, host, &ControlRecord::subject);
    return found != next_.revocations.end() ? found->version : UtcTime{};
  }

  void revoke(const Certificate& key) {
    std::erase_if(next_.revocations, [&](const auto& held) { return held.subject == key.name; });
    next_.revocations.push_back(
        ControlRecord::revocation(authority_, key.name, std::max(now_, key.issued)));
  }

  /// Whether `key` still fits `host`. It may cover feeds that have left the plan.
  [[nodiscard]] bool fits(const Credentials& key, const PlannedHost& host) const {
    const Certificate& own = key.certificate;
    return own.role == host.role && own.issued > revoked_until(host.name) &&
           own.expires > now_ + kLeastLifeLeft &&
           (host.role != Role::kSource || std::ranges::all_of(plan_.feeds, [&](const auto& feed) {
              return key.for_feed(feed).has_value() == contains(host.feeds, feed);
            }));
  }

  HostKey key_for(const PlannedHost& host) {
    const fs::path file = file_of(host.name, ".key");
    std::optional<Credentials> held;
    if (is_there(file)) held = load_credentials(file);
    if (held && held->authority != last_.authority) refuse_stranger(file);
    if (held && held->certificate.name != host.name) {
      throw std::runtime_error(
          fmt::format("{} is the key of {}; move it away", file.string(), held->certificate.name));
    }
    const Certificate* before = admitted_before(host.name);
    if (held && (before == nullptr || held->certificate.issued > before->issued)) {
      before = &held->certificate;
    }
    if (before != nullptr && before->role != host.role) revoke(*before);
    if (held && held->certificate == *before && fits(*held, host)) {
      next_.hosts.push_back(held->certificate);
      return {*held};
    }
    if (held && host.role == Role::kSource) note_lost_feeds(*held, host);
    const UtcTime issued = std::max(
        {now_, revoked_until(host.name) + 1ns, before != nullptr ? before->issued + 1ns : now_});
    const Credentials key =
        host.role == Role::kSource
            ? authority_.admit_source(host.name, host.feeds, random_seed(), issued, now_ + kKeyLife)
            : authority_.admit(host.name, host.role, random_seed(), issued, now_ + kKeyLife);
    next_.hosts.push_back(key.certificate);
    return {key, true};
  }

  /// To revoke the old key now would cut off the source's other feeds until it has the new one.
  void note_lost_feeds(const Credentials& old, const PlannedHost& source) {
    if (old.certificate.issued <= revoked_until(source.name)) return;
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

  void revoke_the_removed() {
    for (const Certificate& key : last_.hosts) {
      if (std::ranges::count(plan_.hosts, key.name, &PlannedHost::name) > 0) continue;
      revoke(key);
      rollout.changes.push_back(
          {key.name, Step::kStop, "removed; it is shut out once a source or relay is reloaded"});
      writes_.emplace_back([this, name = key.name] {
        for (const char* ending : {".toml", ".key", ".rights", ".revocations"}) {
          fs::remove(file_of(name, ending));
        }
        std::error_code not_empty;
        fs::remove(layout_.stem_of(name).parent_path(), not_empty);
      });
    }
  }

  /// Running nodes hold on to a table until a later one replaces it.
  void sign_rights() {
    const Rights wanted = table_to_sign(plan_);
    if (Rights::from_pages(last_.rights) == wanted) return;
    next_.rights = wanted.sign(
        authority_, last_.rights.empty() ? now_ : std::max(now_, last_.rights[0].version + 1ns));
    if (!plan_.rights && !last_.rights.empty())
      rollout.notes.emplace_back("With no [[rights]], every edge has every feed.");
  }

  /// Sources and relays get the signed records, and pass them on. Returns the line that names them.
  std::string add_records(const PlannedHost& host, const std::string& key, FileKind kind,
                          const std::vector<ControlRecord>& records, decltype(save_rights)& save,
                          std::vector<std::string>& changed) {
    if (host.role == Role::kEdge || records.empty()) return {};
    const fs::path file = file_of(host.name, "." + key);
    if (!is_there(file) || read_wrapped(file, kind) != encode(records)) {
      changed.push_back(key);
      writes_.emplace_back([file, &records, &save] { save(file, records); });
    }
    return fmt::format("{} = \"{}\"\n", key, file.filename().string());
  }

  void compare_files(size_t index) {
    const PlannedHost& host = plan_.hosts[index];
    const HostKey& key = keys_[index];
    const fs::path file = file_of(host.name, ".toml");
    const fs::path key_file = file_of(host.name, ".key");
    writes_.emplace_back([file] { fs::create_directories(file.parent_path()); });
    std::vector<std::string> changed;
    if (key.is_new) {
      changed.emplace_back("new key");
      writes_.emplace_back([key_file, &key] { save_credentials(key_file, key.credentials); });
    }
    std::string text = fmt::format(
        "# The {} {}, from the plan {}. Edit that: its next run replaces this file.\nkey = "
        "\"{}\"\n",
        to_string(host.role), host.name, plan_.name, key_file.filename().string());
    text += add_records(host, "rights", FileKind::kRights, next_.rights, save_rights, changed);
    text += add_records(host, "revocations", FileKind::kRevocations, next_.revocations,
                        save_revocations, changed);
    text += host.text;
    const std::string old_text = text_of(file);
    if (text != old_text) {
      if (!old_text.ends_with(host.text) || changed.empty()) changed.emplace_back("its file");
      writes_.emplace_back([file, text] { write_whole(file, text, IfExists::kReplace); });
    }

    const Certificate* before = admitted_before(host.name);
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
  const Layout& layout_;
  UtcTime now_;
  bool is_first_run_ = false;
  Authority authority_;
  Admissions last_;
  Admissions next_;
  /// One for each of the plan's hosts.
  std::vector<HostKey> keys_;
  std::vector<std::function<void()>> writes_;
};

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

Rollout roll_out(const Plan& plan, const Layout& layout, UtcTime now, Writing writing) {
  const Roller roller(plan, layout, now);
  if (writing == Writing::kFiles) roller.write();
  return roller.rollout;
}

}  // namespace lockstep
