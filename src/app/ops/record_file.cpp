#include "app/ops/record_file.h"

#include <fcntl.h>

#include <fstream>
#include <map>

#include "app/ops/json.h"
#include "core/base/utc_text.h"
#include "os/net/file_descriptor.h"

namespace lockstep {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kSuffix = ".v1.jsonl";
constexpr size_t kDayLetters = std::string_view("2027-06-14").size();

std::string line_of(const SiteEntry& named) {
  const Entry& entry = named.entry;
  Json line{{"site", named.site}, {"role", to_string(named.role)},
            {"boot", named.boot}, {"n", named.number},
            {"kind", entry.kind}, {"from_us", entry.from.time_since_epoch() / 1us}};
  const auto add = [&line](const char* key, const auto& value) {
    if (value != std::decay_t<decltype(value)>{}) line[key] = value;
  };
  add("us", (entry.to - entry.from) / 1us);
  add("epoch", entry.epoch);
  add("first", entry.first);
  add("last", entry.last);
  add("frames", entry.frames);
  add("spoiled_us", entry.spoiled / 1us);
  add("clock_us", entry.clock_error / 1us);
  add("subject", entry.subject);
  add("message", entry.message);
  return json_text(line) + '\n';
}

Duration microseconds_at(const Json& line, const char* key) {
  const auto count = line.value(key, std::int64_t{0});
  return std::clamp(count, -kForever / 1us, 2 * kForever / 1us) * 1us;
}

SiteEntry entry_of(const Json& line) {
  const UtcTime from{microseconds_at(line, "from_us")};
  const std::string role = line.at("role");
  return {.site = line.at("site"),
          .role = role == to_string(Role::kEdge)    ? Role::kEdge
                  : role == to_string(Role::kRelay) ? Role::kRelay
                                                    : Role::kSource,
          .boot = line.at("boot"),
          .number = line.at("n"),
          .entry = {.kind = line.at("kind"),
                    .from = from,
                    .to = from + microseconds_at(line, "us"),
                    .subject = line.value("subject", ""),
                    .message = line.value("message", ""),
                    .epoch = line.value("epoch", Epoch{0}),
                    .first = line.value("first", FrameNumber{0}),
                    .last = line.value("last", FrameNumber{0}),
                    .frames = line.value("frames", std::uint64_t{0}),
                    .spoiled = microseconds_at(line, "spoiled_us"),
                    .clock_error = microseconds_at(line, "clock_us")}};
}

void append_lines(const fs::path& path, std::string lines) {
  const std::string what = "cannot write " + path.string();
  const FileDescriptor file(
      checked(open(path.c_str(), O_RDWR | O_CREAT | O_APPEND | O_CLOEXEC, 0644), what));
  // A power cut or a full disk may have left half a line, which must not swallow a whole one.
  char last = '\n';
  if (const off_t size = checked(lseek(file.get(), 0, SEEK_END), what); size > 0) {
    checked(pread(file.get(), &last, 1, size - 1), what);
  }
  if (last != '\n') lines.insert(lines.begin(), '\n');
  for (std::string_view rest = lines; !rest.empty();) {
    rest.remove_prefix(checked(write(file.get(), rest.data(), rest.size()), what));
  }
  checked(fdatasync(file.get()), what);
}

size_t read_file(const fs::path& path, const std::function<void(const SiteEntry&)>& visit) {
  std::ifstream file(path);
  checked(file ? 0 : -1, "cannot read " + path.string());
  size_t damaged = 0;
  for (std::string line; std::getline(file, line);) {
    try {
      visit(entry_of(Json::parse(line)));
    } catch (const Json::exception&) {
      ++damaged;
    }
  }
  return damaged;
}

}  // namespace

fs::path record_folder(const fs::path& state_dir) { return state_dir / "as-run"; }

// An entry goes into the files of the days on which it starts and ends.
void append_entries(const fs::path& folder, std::span<const SiteEntry> entries) {
  std::map<std::string, std::string> days;
  for (const SiteEntry& named : entries) {
    const std::string line = line_of(named);
    const std::string first_day = utc_text(named.entry.from).substr(0, kDayLetters);
    const std::string last_day = utc_text(named.entry.to).substr(0, kDayLetters);
    days[first_day] += line;
    if (last_day != first_day) days[last_day] += line;
  }
  fs::create_directories(folder);
  for (auto& [day, lines] : days)
    append_lines(folder / (day + std::string(kSuffix)), std::move(lines));
}

size_t read_entries(const fs::path& folder, UtcTime from, UtcTime to,
                    const std::function<void(const SiteEntry&)>& visit) {
  size_t damaged = 0;
  for (const fs::path& path : fs::directory_iterator(folder)) {
    const std::string name = path.filename();
    const auto day = parse_utc(name.substr(0, kDayLetters));
    // The day before names the sites that were expected, even those that then recorded nothing.
    if (!day || !name.ends_with(".jsonl") || *day + 48h <= from || *day >= to) continue;
    if (!name.ends_with(kSuffix)) {
      throw std::runtime_error(path.string() + " was written by a newer lockstep; use that one");
    }
    damaged += read_file(path, visit);
  }
  return damaged;
}

}  // namespace lockstep
