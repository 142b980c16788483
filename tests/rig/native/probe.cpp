// Plays the encoder, and listens where each edge's decoder would. It sends a well-formed MPEG-TS
// (H.264 framing, random contents) and records, by kernel time stamp, what comes out.
//
//   probe OUT SECONDS MBPS FPS KEY_EVERY KEY_WEIGHT SPREAD SEED in:NETNS:PORT... out:NETNS:PORT...
//
// NETNS is the path of a network namespace. OUT is an array of int64:
// - the numbers of frames and of edges, and the latest that the probe's own timer woke;
// - for each frame, when it was sent;
// - for each edge and frame, the times of its first and last packets, the state of its video
//   (0 absent, 1 whole, 2 partial), and how many of its tables were absent;
// - for each edge, the corrupt packets, those out of order or repeated, and the stray tables.
#include <arpa/inet.h>
#include <fcntl.h>
#include <sched.h>
#include <sys/epoll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdio>
#include <cstring>
#include <random>
#include <thread>
#include <vector>

int must(int result, const char* what) {
  if (result < 0) {
    perror(what);
    exit(2);
  }
  return result;
}

// A socket stays in the namespace that it was opened in.
int socket_in(const char* netns) {
  int home = must(open("/proc/thread-self/ns/net", O_RDONLY), "own namespace");
  int there = must(open(netns, O_RDONLY), netns);
  must(setns(there, CLONE_NEWNET), "setns");
  int fd = must(socket(AF_INET, SOCK_DGRAM, 0), "socket");
  must(setns(home, CLONE_NEWNET), "setns back");
  close(home);
  close(there);
  return fd;
}

int64_t now_ns(clockid_t clock) {
  timespec t;
  clock_gettime(clock, &t);
  return t.tv_sec * 1'000'000'000LL + t.tv_nsec;
}

using Ts = std::array<uint8_t, 188>;
constexpr int kVideoPid = 0x100, kPmtPid = 0x1000;

struct Frame {
  int64_t sent = 0;
  bool key;
  std::vector<size_t> hashes;  // of each video packet
  std::vector<Ts>
      tables;  // sent just before its PES start, so they are the end of the previous frame
};
struct Seen {
  int64_t first = 0, last = 0;
  size_t packets = 0, tables = 0;
};
struct Edge {
  int socket;
  std::vector<Seen> seen;
  int64_t corrupt = 0, disordered = 0, stray = 0, newest = -1;
};

std::vector<Frame> frames;
std::atomic<size_t> frames_sent{0};
std::atomic<bool> done{false};

size_t hash(const uint8_t* ts) { return std::hash<std::string_view>{}({(const char*)ts, 188}); }

Ts table(int pid, int counter, std::vector<uint8_t> section) {
  uint32_t crc = ~0u;
  for (uint8_t byte : section) {
    crc ^= uint32_t(byte) << 24;
    for (int i = 0; i < 8; ++i) crc = crc << 1 ^ (crc >> 31 ? 0x04c11db7 : 0);
  }
  for (int shift = 24; shift >= 0; shift -= 8) section.push_back(crc >> shift);
  Ts ts;
  ts.fill(0xff);
  ts[0] = 0x47, ts[1] = 0x40 | pid >> 8, ts[2] = pid, ts[3] = 0x10 | (counter & 15), ts[4] = 0;
  memcpy(&ts[5], section.data(), section.size());
  return ts;
}

Ts video(size_t frame, size_t index, double fps, std::mt19937_64& random) {
  static int counter = 0;
  Ts ts;
  for (size_t i = 4; i < 188; i += 8) {
    uint64_t bytes = random() | 0x8080808080808080;  // never a start code
    memcpy(&ts[i], &bytes, 8);
  }
  ts[0] = 0x47, ts[1] = (index ? 0 : 0x40) | kVideoPid >> 8, ts[2] = kVideoPid & 255,
  ts[3] = (index ? 0x10 : 0x30) | (counter++ & 15);
  if (index == 0) {
    uint64_t pcr = 900000 + uint64_t(frame * 90000 / fps + 0.5), pts = pcr + 9000;
    bool key = frames[frame].key;
    const uint64_t head[] = {7,
                             key ? 0x50u : 0x10u,
                             pcr >> 25,
                             pcr >> 17,
                             pcr >> 9,
                             pcr >> 1,
                             pcr << 7 | 0x7e,
                             0,
                             0,
                             0,
                             1,
                             0xe0,
                             0,
                             0,
                             0x84,
                             0x80,
                             5,
                             0x21 | (pts >> 29 & 14),
                             pts >> 22,
                             pts >> 14 | 1,
                             pts >> 7,
                             pts << 1 | 1,
                             0,
                             0,
                             0,
                             1,
                             9,
                             0xf0,
                             0,
                             0,
                             0,
                             1,
                             key ? 0x65u : 0x41u};
    std::copy(std::begin(head), std::end(head), &ts[4]);
  }
  uint64_t tag = frame << 21 | index;
  for (int i = 0; i < 8; ++i) ts[180 + i] = 0x80 | (tag >> 7 * i & 127);
  return ts;
}

// Tables carry no tag: each must be the packet that was sent after the last one seen.
void observe_table(Edge& edge, const uint8_t* data, int64_t at) {
  auto is_it = [&](const Ts& ts) { return memcmp(ts.data(), data, 188) == 0; };
  if (edge.newest < 0) {
    edge.stray += std::ranges::none_of(frames[0].tables, is_it);
    return;
  }
  size_t next = (edge.newest >> 21) + 1, index = edge.newest & 0x1fffff;
  Seen& s = edge.seen[next - 1];
  if (next < frames.size() && index + 1 == frames[next - 1].hashes.size() &&
      s.tables < frames[next].tables.size() && is_it(frames[next].tables[s.tables]))
    ++s.tables, s.last = at;
  else
    ++edge.stray;
}

void observe(Edge& edge, const uint8_t* data, size_t size, int64_t at) {
  edge.corrupt += size % 188 != 0;
  for (; size >= 188; data += 188, size -= 188) {
    int pid = (data[1] & 31) << 8 | data[2];
    int64_t tag = 0;
    for (int i = 0; i < 8; ++i) tag |= int64_t(data[180 + i] & 127) << 7 * i;
    size_t frame = tag >> 21, index = tag & 0x1fffff;
    if (pid == 0 || pid == kPmtPid) {
      observe_table(edge, data, at);
    } else if (frame >= frames_sent || index >= frames[frame].hashes.size() ||
               frames[frame].hashes[index] != hash(data)) {
      ++edge.corrupt;
    } else if (tag <= edge.newest) {
      ++edge.disordered;
    } else {
      Seen& s = edge.seen[frame];
      edge.newest = tag, s.last = at;
      if (s.packets++ == 0) s.first = at;
    }
  }
}

void listen_to(std::vector<Edge>* edges, size_t shard, size_t shards) {
  sched_param none{};
  sched_setscheduler(0, SCHED_IDLE, &none);  // it wakes just when every edge needs a core
  int poller = epoll_create1(0);
  for (size_t i = shard; i < edges->size(); i += shards) {
    epoll_event e{EPOLLIN, {.ptr = &(*edges)[i]}};
    epoll_ctl(poller, EPOLL_CTL_ADD, (*edges)[i].socket, &e);
  }
  for (std::vector<uint8_t> data(65536); !done;
       usleep(5000)) {  // the kernel has stamped them: no hurry
    epoll_event ready[256];
    for (int n = epoll_wait(poller, ready, 256, 100); n-- > 0;)
      for (Edge& edge = *(Edge*)ready[n].data.ptr;;) {
        alignas(cmsghdr) char control[64];
        iovec io{data.data(), data.size()};
        msghdr message{nullptr, 0, &io, 1, control, sizeof control, 0};
        ssize_t size = recvmsg(edge.socket, &message, MSG_DONTWAIT);
        if (size < 0) break;
        timespec t;
        memcpy(&t, CMSG_DATA(CMSG_FIRSTHDR(&message)), sizeof t);
        observe(edge, data.data(), size, t.tv_sec * 1'000'000'000LL + t.tv_nsec);
      }
  }
}

int main(int argc, char** argv) {
  double seconds = atof(argv[2]), mbps = atof(argv[3]), fps = atof(argv[4]), weight = atof(argv[6]),
         spread = atof(argv[7]);
  int key_every = atoi(argv[5]);
  std::mt19937_64 random(atoi(argv[8]));
  std::lognormal_distribution<double> factor(-spread * spread / 2, std::max(spread, 1e-9));
  double plain = mbps * 1e6 / 8 / 188 / fps * key_every / (key_every - 1 + weight);
  frames.resize(seconds * fps);
  for (size_t n = 0, tables = 0; n < frames.size(); ++n) {
    frames[n].key = n % key_every == 0;
    frames[n].hashes.resize(std::max(1.0, plain * (frames[n].key ? weight : 1) * factor(random)));
    if (frames[n].key || n % 6 == 0)
      frames[n].tables = {
          table(0, tables, {0, 0xb0, 13, 0, 1, 0xc1, 0, 0, 0, 1, 0xf0, 0}),
          table(kPmtPid, tables++,
                {2, 0xb0, 18, 0, 1, 0xc1, 0, 0, 0xe1, 0, 0xf0, 0, 0x1b, 0xe1, 0, 0xf0, 0})};
  }
  random.seed(
      std::random_device{}());  // the sizes follow the seed; the contents differ from run to run

  std::vector<std::pair<int, sockaddr_in>> inputs;
  std::vector<Edge> edges;
  for (int i = 9; i < argc; ++i) {
    char kind[8], netns[128];
    int port, on = 1, room = 32 << 20;
    sscanf(argv[i], "%7[^:]:%127[^:]:%d", kind, netns, &port);
    int fd = socket_in(netns);
    sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}, {}};
    if (kind[0] == 'i') {
      inputs.push_back({fd, address});
      continue;
    }
    setsockopt(fd, SOL_SOCKET, SO_TIMESTAMPNS, &on, sizeof on);
    setsockopt(fd, SOL_SOCKET, SO_RCVBUFFORCE, &room, sizeof room);
    must(bind(fd, (sockaddr*)&address, sizeof address), "bind");
    edges.push_back({fd, std::vector<Seen>(frames.size())});
  }
  std::vector<std::thread> listeners;
  for (size_t i = 0, n = 1 + edges.size() * mbps / 800; i < n; ++i)
    listeners.emplace_back(listen_to, &edges, i, n);

  prctl(PR_SET_TIMERSLACK, 1);
  int64_t begin = now_ns(CLOCK_REALTIME) + 50'000'000, woke_late = 0;
  printf("%ld\n", begin);
  fflush(stdout);
  for (size_t n = 0; n < frames.size(); ++n) {
    std::vector<Ts> packets = frames[n].tables;
    for (size_t i = 0; i < frames[n].hashes.size(); ++i)
      frames[n].hashes[i] = hash(packets.emplace_back(video(n, i, fps, random)).data());
    frames_sent = n + 1;
    int64_t due = frames[n].sent = begin + int64_t(n * 1e9 / fps);
    timespec t{due / 1'000'000'000, due % 1'000'000'000};
    clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &t, nullptr);
    woke_late = std::max(woke_late, now_ns(CLOCK_REALTIME) - due);
    for (size_t i = 0; i < packets.size(); i += 7)
      for (auto& [fd, address] : inputs)
        sendto(fd, &packets[i], std::min<size_t>(7, packets.size() - i) * 188, 0,
               (sockaddr*)&address, sizeof address);
  }
  done = true;
  for (auto& t : listeners) t.join();

  std::vector<int64_t> record{int64_t(frames.size()), int64_t(edges.size()), woke_late};
  for (Frame& f : frames) record.push_back(f.sent);
  for (Edge& e : edges)
    for (size_t n = 0; n < frames.size(); ++n) {
      Seen& s = e.seen[n];
      int64_t tables_absent = n + 1 < frames.size() ? frames[n + 1].tables.size() - s.tables : 0;
      record.insert(record.end(), {s.first, s.last,
                                   s.packets == 0                         ? 0
                                   : s.packets == frames[n].hashes.size() ? 1
                                                                          : 2,
                                   tables_absent});
    }
  for (Edge& e : edges) record.insert(record.end(), {e.corrupt, e.disordered, e.stray});
  FILE* out = fopen(argv[1], "wb");
  fwrite(record.data(), 8, record.size(), out);
  return fclose(out);
}
