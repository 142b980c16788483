// A wide-area network between namespaces. Each node has a TUN device; this process carries the IP
// packets between them, so any program can be tested, unaware.   usage: wan PLAN
// PLAN lines:  node NETNS DEVICE UP_MBPS DOWN_MBPS      (one for each line of a host)
//              link FROM TO DELAY_MS LOSS JITTER_MS REORDER DUP CORRUPT BURST_LOSS BURST_MS
//              BURST_EVERY_S SEED
// Standard input:  loss FROM TO P | delay FROM TO ADD_MS | block FROM TO +1/-1 | up, down or queue
// NODE NODE VALUE | stats
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>

#include <atomic>
#include <cmath>
#include <condition_variable>
#include <cstring>
#include <deque>
#include <fstream>
#include <iostream>
#include <mutex>
#include <queue>
#include <thread>
#include <vector>

#include "netns.h"

constexpr int64_t kMs = 1'000'000;

struct Random {
  uint64_t state = 0;
  double next() {
    uint64_t z = state += 0x9e3779b97f4a7c15;
    z = (z ^ z >> 30) * 0xbf58476d1ce4e5b9;
    z = (z ^ z >> 27) * 0x94d049bb133111eb;
    return ((z ^ z >> 31) >> 11) * 0x1p-53;
  }
  double exponential(double mean) { return -mean * std::log1p(-next()); }
};

struct Cap {
  std::atomic<double> mbps{0}, queue_ms{50};
  int64_t free_at = 0;
  int64_t admit(int64_t now,
                size_t bytes) {  // when the packet has passed, or -1 if the queue is full
    if (mbps == 0) return now;
    if (free_at - now > queue_ms * kMs) return -1;
    return free_at = std::max(free_at, now) + int64_t(bytes * 8e3 / mbps);
  }
};

struct Node {
  int tun;
  Cap up, down;
  std::atomic<uint64_t> sent{0}, addressed{0}, carried{0}, carried_late{0};
};

struct Link {
  bool exists = false;
  std::atomic<double> delay_ms, loss;
  std::atomic<int> blocks{0};
  double jitter_ms, reorder, dup, corrupt, burst_loss, burst_ms, burst_every_s;
  Random draws, bursts;  // both directions of a pair share the seed of `bursts`
  int64_t burst_end = 0, last_due = 0;
  double loss_at(int64_t t) {
    if (burst_every_s == 0) return loss;
    while (burst_end <= t)
      burst_end += int64_t((bursts.exponential(burst_every_s * 1e3) + burst_ms) * kMs);
    return t >= burst_end - burst_ms * kMs ? std::max<double>(loss, burst_loss) : loss.load();
  }
};

struct Packet {
  int64_t due;
  uint64_t order;
  size_t to;
  bool past_downlink;
  int64_t unread_for;  // the longest that it can have waited in the sender's device
  std::string* bytes;
  bool operator<(const Packet& o) const { return std::tie(due, order) > std::tie(o.due, o.order); }
};

struct Courier {  // delivers to a share of the nodes
  std::mutex lock;
  std::condition_variable sooner;
  std::priority_queue<Packet> flying;
  uint64_t order = 0;
};

std::deque<Node> nodes;
std::vector<Link> links;
std::vector<Courier> couriers(std::thread::hardware_concurrency() / 2 + 1);
int64_t start;

size_t node_at(const unsigned char* ip) {
  return ip[0] == 10 && ip[1] == 200 ? ip[2] * 250u + ip[3] - 1 : SIZE_MAX;
}

void launch(size_t from, unsigned char* ip, size_t size, int64_t now, int64_t unread_for) {
  size_t to = node_at(ip + 16);
  if (ip[0] != 0x45 || to >= nodes.size() || node_at(ip + 12) != from)
    return;  // a line carries only its own address
  if (ip[9] == 17)
    nodes[from].sent += size, nodes[to].addressed += size;  // downloads are not counted
  Link& l = links[from * nodes.size() + to];
  int64_t t = nodes[from].up.admit(now, size);
  if (!l.exists || t < 0 || l.blocks > 0 || l.draws.next() < l.loss_at(t - start)) return;
  int64_t due = l.last_due =
      std::max(l.last_due, t + int64_t((l.delay_ms + l.draws.exponential(l.jitter_ms)) * kMs));
  if (l.draws.next() < l.reorder) due += 10 * kMs;
  if (l.draws.next() < l.corrupt && ip[9] == 17 && size > 28 &&
      ((ip[6] & 31) | ip[7]) == 0) {  // a UDP header is there
    ip[28 + size_t(l.draws.next() * (size - 28))] ^= 1 << int(l.draws.next() * 8);
    ip[26] = ip[27] = 0;  // "no UDP checksum"
  }
  Courier& c = couriers[to % couriers.size()];
  for (int copies = 1 + (l.draws.next() < l.dup); copies--;) {
    auto* bytes = new std::string((char*)ip, size);
    std::lock_guard hold(c.lock);
    if (c.flying.empty() || due < c.flying.top().due) c.sooner.notify_one();
    c.flying.push({due, c.order++, to, false, unread_for, bytes});
  }
}

void collect(size_t from) {
  int64_t empty_at = now_ns(CLOCK_MONOTONIC);
  for (unsigned char buffer[2048];;) {
    int size = read(nodes[from].tun, buffer, sizeof buffer);
    if (pollfd device{nodes[from].tun, POLLIN, 0}; size <= 0) poll(&device, 1, -1);
    int64_t now = now_ns(CLOCK_MONOTONIC);
    size > 0 ? launch(from, buffer, size, now, now - empty_at) : void(empty_at = now);
  }
}

void deliver(Courier* c) {
  prctl(PR_SET_TIMERSLACK, 1);
  for (std::unique_lock hold(c->lock);;) {
    int64_t now = now_ns(CLOCK_MONOTONIC),
            wait = c->flying.empty() ? 1000 * kMs : c->flying.top().due - now;
    if (wait > 0) {
      c->sooner.wait_for(hold, std::chrono::nanoseconds(wait));
      continue;
    }
    Packet p = c->flying.top();
    c->flying.pop();
    Node& to = nodes[p.to];
    if (!p.past_downlink && to.down.mbps > 0) {
      p.past_downlink = true;
      p.due = to.down.admit(p.due, p.bytes->size());
      p.due < 0 ? delete p.bytes : c->flying.push(p);
      continue;
    }
    hold.unlock();
    ++to.carried;
    to.carried_late += p.unread_for + now - p.due > 5 * kMs;
    (void)!write(to.tun, p.bytes->data(), p.bytes->size());
    delete p.bytes;
    hold.lock();
  }
}

int main(int, char** argv) {
  std::ios::sync_with_stdio(false);
  std::ifstream plan(argv[1]);
  for (std::string word; plan >> word;) {
    if (word == "node") {
      Node& n = nodes.emplace_back();
      std::string device;
      double up, down;
      plan >> word >> device >> up >> down;
      n.up.mbps = up, n.down.mbps = down;
      n.tun = in_netns(word, [&] {
        int fd = must(open("/dev/net/tun", O_RDWR | O_NONBLOCK), "/dev/net/tun");
        ifreq request{};
        strcpy(request.ifr_name, device.c_str());
        request.ifr_flags = IFF_TUN | IFF_NO_PI;
        must(ioctl(fd, TUNSETIFF, &request), "TUNSETIFF");
        return fd;
      });
      continue;
    }
    if (links.empty()) links = std::vector<Link>(nodes.size() * nodes.size());
    size_t from, to;
    double delay, loss;
    plan >> from >> to >> delay >> loss;
    Link& l = links[from * nodes.size() + to];
    plan >> l.jitter_ms >> l.reorder >> l.dup >> l.corrupt >> l.burst_loss >> l.burst_ms >>
        l.burst_every_s >> l.bursts.state;
    l.exists = true, l.delay_ms = delay, l.loss = loss, l.draws.state = l.bursts.state * 31 + from;
  }
  start = now_ns(CLOCK_MONOTONIC);
  for (size_t i = 0; i < nodes.size(); ++i) std::thread(collect, i).detach();
  for (Courier& c : couriers) std::thread(deliver, &c).detach();
  std::cout << "ready" << std::endl;
  for (std::string word; std::cin >> word;) {
    if (word == "stats") {
      for (Node& n : nodes)
        std::cout << n.sent << ' ' << n.addressed << ' ' << n.carried << ' ' << n.carried_late
                  << ' ';
      std::cout << std::endl;
      continue;
    }
    size_t from, to;
    double value;
    std::cin >> from >> to >> value;
    Link& l = links[from * nodes.size() + to];
    if (word == "loss") l.loss = value;
    if (word == "delay") l.delay_ms = l.delay_ms + value;
    if (word == "up") nodes[from].up.mbps = value;
    if (word == "down") nodes[from].down.mbps = value;
    if (word == "queue") nodes[from].up.queue_ms = nodes[from].down.queue_ms = value;
    if (word == "block") l.blocks += int(value);
  }
  _exit(0);
}
