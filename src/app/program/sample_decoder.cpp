#include "app/program/sample_decoder.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <fstream>
#include <iterator>
#include <sstream>
#include <thread>

#include "os/net/file_descriptor.h"
#include "os/net/os_clock.h"

namespace lockstep {
namespace {

constexpr Duration kPatience = 20s;
constexpr int kFirstOutput = STDERR_FILENO + 1;
/// Above any that ffmpeg is given, so that putting one in its place closes no other.
constexpr int kLowestOwnDescriptor = 32;
constexpr off_t kMostOutputBytes = 4 << 20;

struct Undecodable : std::runtime_error {
  Undecodable() : std::runtime_error("ffmpeg cannot decode them") {}
};

FileDescriptor memory_file() {
  const FileDescriptor file(checked(memfd_create("sample", MFD_CLOEXEC), "cannot make a file"));
  return FileDescriptor(
      checked(fcntl(file.get(), F_DUPFD_CLOEXEC, kLowestOwnDescriptor), "cannot make a file"));
}

template <class Items>
Items content_of(const FileDescriptor& file) {
  constexpr size_t kItemBytes = sizeof(typename Items::value_type);
  Items items(checked(lseek(file.get(), 0, SEEK_END), "cannot read a file") / kItemBytes, 0);
  checked(pread(file.get(), items.data(), items.size() * kItemBytes, 0), "cannot read a file");
  return items;
}

/// Returns what it wrote for each of `outputs`, which are options with spaces between them.
std::vector<FileDescriptor> run_ffmpeg(ByteView stream, const std::vector<std::string>& outputs) {
  const FileDescriptor input = memory_file();
  checked(pwrite(input.get(), stream.data(), stream.size(), 0), "cannot write a sample");
  std::vector<FileDescriptor> files;
  std::stringstream line;
  line << "ffmpeg -v quiet -nostdin -timelimit 20 -filter_threads 1 -threads 1 -probesize 20M "
          "-protocol_whitelist pipe -f mpegts -i pipe:0";
  for (const std::string& options : outputs) {
    line << fmt::format(" {} -threads 1 -fs {} pipe:{}", options, kMostOutputBytes,
                        kFirstOutput + files.size());
    files.push_back(memory_file());
  }
  std::vector<std::string> words{std::istream_iterator<std::string>(line), {}};
  std::vector<char*> arguments(words.size() + 1);
  std::ranges::transform(words, arguments.begin(), [](std::string& word) { return word.data(); });

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, input.get(), STDIN_FILENO);
  for (const int unwanted : {STDOUT_FILENO, STDERR_FILENO})
    posix_spawn_file_actions_addopen(&actions, unwanted, "/dev/null", O_WRONLY, 0);
  int next = kFirstOutput;
  for (const FileDescriptor& file : files)
    posix_spawn_file_actions_adddup2(&actions, file.get(), next++);
  posix_spawn_file_actions_addclosefrom_np(&actions, next);
  pid_t child = 0;
  const int error = posix_spawnp(&child, "ffmpeg", &actions, nullptr, arguments.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) throw std::system_error(error, std::generic_category(), "cannot run ffmpeg");

  const sched_param none{};
  const bool is_idle = sched_setscheduler(child, SCHED_IDLE, &none) == 0;
  std::ofstream(fmt::format("/proc/{}/oom_score_adj", child)) << 1000;
  int status = 0;
  for (const LocalTime limit = local_now() + kPatience; waitpid(child, &status, WNOHANG) == 0;) {
    if (!is_idle || local_now() > limit) kill(child, SIGKILL);
    std::this_thread::sleep_for(10ms);
  }
  if (status == 0) return files;
  if (WIFEXITED(status)) throw Undecodable();
  throw std::runtime_error("ffmpeg did not finish in this host's idle time");
}

/// Adds those tracks to `look`, all or none.
void decode_tracks(ByteView stream, std::optional<ts::Pid> video, std::span<const ts::Pid> sounds,
                   SampleLook& look) {
  std::vector<std::string> outputs;
  outputs.reserve(sounds.size() + 2);
  for (const ts::Pid pid : sounds) outputs.push_back(fmt::format("-map i:{} -f s16le", pid));
  if (video) {
    // At one picture a second, none is repeated or dropped. No option says that to every ffmpeg.
    outputs.push_back(fmt::format(
        "-map i:{} -vf scale={}:{}:flags=area,setpts=N/TB -r 1 -pix_fmt gray -f rawvideo", *video,
        DecodedSample::kWidth, DecodedSample::kHeight));
    outputs.push_back(fmt::format(
        "-map i:{} -frames:v 1 -vf scale=320:320/dar:flags=area -pix_fmt yuvj420p -q:v 6 -f mjpeg",
        *video));
  }
  if (outputs.empty()) throw std::runtime_error("it has neither a clear keyframe nor clear sound");
  const std::vector<FileDescriptor> files = run_ffmpeg(stream, outputs);

  auto file = files.begin();
  for (const ts::Pid pid : sounds) {
    const auto levels = content_of<std::vector<std::int16_t>>(*file++);
    if (levels.empty()) continue;
    const auto [lowest, highest] = std::ranges::minmax(levels);
    look.decoded.peaks[pid] = std::max<int>(-lowest, highest);
  }
  if (video) {
    look.decoded.brightness = content_of<Bytes>(*file++);
    look.jpeg = content_of<std::string>(*file);
  }
}

/// One track that ffmpeg cannot decode ends its whole run.
void decode_each_alone(const ContentSample& sample, SampleLook& look) {
  std::vector<ts::Pid> tracks = sample.sounds;
  if (sample.video) tracks.push_back(*sample.video);
  for (const ts::Pid& pid : tracks) {
    try {
      pid == sample.video ? decode_tracks(sample.bytes, pid, {}, look)
                          : decode_tracks(sample.bytes, std::nullopt, {&pid, 1}, look);
    } catch (const Undecodable&) {
      look.undecoded.push_back(pid);
    }
  }
  if (look.undecoded == tracks) throw Undecodable();
}

}  // namespace

SampleLook decode_sample(const ContentSample& sample) {
  SampleLook look{.decoded = {.taken_at = sample.taken_at}, .is_slate = sample.is_slate};
  for (const ts::Pid pid : sample.absent_sounds) look.decoded.peaks[pid] = 0;
  try {
    decode_tracks(sample.bytes, sample.video, sample.sounds, look);
  } catch (const Undecodable&) {
    decode_each_alone(sample, look);
  }
  return look;
}

}  // namespace lockstep
