#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include "os/io/recording.h"
#include "os/io/writer.h"
#include "os/net/inheritance.h"

namespace lockstep::io {
namespace {

/// The most that Linux grants without privilege. It lets a keyframe go in one call.
constexpr int kPipeBytes = 1 << 20;

std::string lasting_name(const StreamUrl& url) { return "pipe to " + url.path.string(); }

int open_output(const StreamUrl& url) {
  if (url.transport != Transport::kFile) return fcntl(STDOUT_FILENO, F_DUPFD_CLOEXEC, 0);
  if (FileDescriptor pipe = take_inherited(lasting_name(url)).socket) return pipe.release();
  // A recording is added to, so that a restart loses none of it.
  const int file = open(url.path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_NONBLOCK | O_CLOEXEC,
                        S_IRUSR | S_IWUSR | S_IRGRP);
  if (file < 0 && errno == ENXIO) throw std::runtime_error("nothing reads the pipe");
  return file;
}

/// It locks a byte that no file reaches, since some shares keep readers out of what is locked.
bool set_lock(int file, short type) {
  struct flock byte{.l_type = type, .l_start = off_t{1} << 62U, .l_len = 1};
  return fcntl(file, F_OFD_SETLK, &byte) == 0;
}

/// Links give a file many names, and only a lock shows that two are one.
void claim(int file) {
  if (!set_lock(file, F_WRLCK) && (errno == EAGAIN || errno == EACCES)) {
    throw FileInUse("another output or node is writing to this file");
  }
}

/// Whether the file has been removed, or another has its path.
bool has_left(int file, const std::filesystem::path& path) {
  struct stat open{};
  struct stat named{};
  if (stat(path.c_str(), &named) != 0) return errno == ENOENT;
  return fstat(file, &open) == 0 && (open.st_dev != named.st_dev || open.st_ino != named.st_ino);
}

/// Whether a write of so many bytes would go into the pipe whole, fail, or fare no better later.
bool has_room(int pipe, size_t bytes) {
  int unread = 0;
  checked(ioctl(pipe, FIONREAD, &unread), "cannot write");
  pollfd reader_gone{.fd = pipe};
  if (unread == 0 || poll(&reader_gone, 1, 0) > 0) return true;
  // A pipe counts in pages, which are half full on average at worst. Those at the ends are apart.
  const size_t needed = (2 * static_cast<size_t>(unread)) + bytes + (4 * sysconf(_SC_PAGESIZE));
  return std::cmp_less_equal(needed, fcntl(pipe, F_GETPIPE_SZ));
}

class FileWriter : public OutputWriter {
 public:
  FileWriter(const StreamUrl& url, Worker& worker)
      : file_(checked(open_output(url), "cannot open it")), flags_(fcntl(file_.get(), F_GETFL)) {
    if (isatty(file_.get()) != 0) {
      throw std::runtime_error("it is a terminal, so pipe it to a player or a file");
    }
    struct stat about{};
    checked(fstat(file_.get(), &about), "cannot open it");
    recording_ = S_ISREG(about.st_mode);
    is_pipe_ = S_ISFIFO(about.st_mode);
    const bool is_named = url.transport == Transport::kFile;
    if (is_named && (recording_ || is_pipe_)) claim(file_.get());
    // Its reader would take a moment with no writer for the end of the stream.
    if (is_named && is_pipe_) make_lasting(lasting_name(url), file_.get());
    keeps_notes_ = recording_ && (flags_ & O_APPEND) != 0;
    if (keeps_notes_) mend(worker);
    fcntl(file_.get(), F_SETFL, flags_ | O_NONBLOCK);
    if (is_pipe_) fcntl(file_.get(), F_SETPIPE_SZ, kPipeBytes);
  }
  ~FileWriter() override {
    fcntl(file_.get(), F_SETFL, flags_);
    // The next program's copy of a pipe would keep the lock.
    set_lock(file_.get(), F_UNLCK);
  }
  FileWriter(const FileWriter&) = delete;
  FileWriter& operator=(const FileWriter&) = delete;

  [[nodiscard]] bool is_lost(const StreamUrl& url) const {
    return recording_ && url.transport == Transport::kFile && has_left(file_.get(), url.path);
  }

  size_t send(const Piece& piece) override {
    const ByteView bytes = piece.bytes;
    // Nothing can take half a frame out of a pipe again, if the node is stopped or killed.
    const bool begins_frame = piece.frame && bytes.size() == piece.frame->bytes.size();
    holds_back_ = is_pipe_ && begins_frame && !has_room(file_.get(), bytes.size());
    if (holds_back_) return 0;
    if (keeps_notes_) {
      const off_t end = lseek(file_.get(), 0, SEEK_END);
      keeps_notes_ = note_write(file_.get(), end, end + std::ssize(bytes));
    }
    const ssize_t written = write(file_.get(), bytes.data(), bytes.size());
    if (written < 0 && errno == EAGAIN) return 0;
    checked(written, "cannot write");
    if (recording_ && written < std::ssize(bytes)) {
      // Only whole frames stay, so that the recording can go on when there is room again.
      checked(ftruncate(file_.get(), lseek(file_.get(), -written, SEEK_CUR)), "cannot write");
      throw std::runtime_error("cannot write: the disk is full, or the file at its size limit");
    }
    return written;
  }

  [[nodiscard]] int descriptor() const override { return holds_back_ ? -1 : file_.get(); }
  [[nodiscard]] std::string describe() const override {
    return recording_ ? "recording" : "writing";
  }

 private:
  void mend(Worker& worker) const {
    try {
      const off_t removed = remove_cut_frame(file_.get());
      if (removed == 0) return;
      worker.warn(fmt::format("removed {} bytes from its end, of a frame that was cut", removed));
    } catch (const std::system_error& error) {
      worker.warn(error.what());
    }
  }

  FileDescriptor file_;
  int flags_;
  bool recording_ = false;
  bool is_pipe_ = false;
  /// A pipe counts as writable with room for one page, so it cannot say when a frame would fit.
  bool holds_back_ = false;
  bool keeps_notes_ = false;
};

/// Writes to whichever file has the path, so that a recording can be moved away or deleted on air.
class PathWriter : public OutputWriter {
 public:
  PathWriter(const StreamUrl& url, Worker& worker)
      : url_(url), worker_(worker), file_(std::make_unique<FileWriter>(url, worker)) {}

  size_t send(const Piece& piece) override {
    if (file_->is_lost(url_)) {
      file_ = std::make_unique<FileWriter>(url_, worker_);
      worker_.warn("its file was moved or deleted, so it goes on in a new one");
    }
    return file_->send(piece);
  }

  [[nodiscard]] int descriptor() const override { return file_->descriptor(); }
  [[nodiscard]] std::string describe() const override { return file_->describe(); }

 private:
  StreamUrl url_;
  Worker& worker_;
  std::unique_ptr<FileWriter> file_;
};

}  // namespace

std::unique_ptr<OutputWriter> open_file_writer(const StreamUrl& url, Worker& worker) {
  return std::make_unique<PathWriter>(url, worker);
}

}  // namespace lockstep::io
