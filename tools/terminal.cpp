#include "terminal.hpp"

#include <poll.h>
#include <sys/ioctl.h>
#include <sys/signalfd.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <string_view>

namespace stile::tools {
namespace {

// The other screen, with no cursor and no wrapping; and back again.
constexpr std::string_view kEnter = "\x1b[?1049h\x1b[?25l\x1b[?7l";
constexpr std::string_view kLeave = "\x1b[?7h\x1b[?25h\x1b[?1049l";
constexpr std::string_view kHome = "\x1b[H";
constexpr std::string_view kClearLine = "\x1b[2K";

bool put(std::string_view text) {
  return std::fwrite(text.data(), 1, text.size(), stdout) == text.size() &&
         std::fflush(stdout) == 0;
}

bool can_be_drawn_on() {
  const char* kind = ::secure_getenv("TERM");
  return ::isatty(STDOUT_FILENO) == 1 && kind != nullptr && std::string_view(kind) != "dumb";
}

}  // namespace

Terminal::Terminal(bool plain) : interactive_(!plain && can_be_drawn_on()) {
  if (!interactive_) return;
  sigset_t signals;
  ::sigemptyset(&signals);
  for (const int number : {SIGINT, SIGTERM, SIGHUP, SIGQUIT, SIGTSTP, SIGWINCH}) {
    ::sigaddset(&signals, number);
  }
  signals_ = ::signalfd(-1, &signals, SFD_CLOEXEC);
  if (signals_ >= 0) ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  take_over();
}

Terminal::~Terminal() {
  if (interactive_) hand_back();
  if (signals_ >= 0) ::close(signals_);
}

void Terminal::take_over() {
  if (termios modes{}; ::tcgetattr(STDIN_FILENO, &modes) == 0) {
    keyboard_ = modes;
    modes.c_lflag &= ~static_cast<tcflag_t>(ICANON | ECHO);
    modes.c_cc[VMIN] = 1;
    ::tcsetattr(STDIN_FILENO, TCSANOW, &modes);
  }
  put(kEnter);
}

void Terminal::hand_back() {
  if (keyboard_) ::tcsetattr(STDIN_FILENO, TCSANOW, &*keyboard_);
  keyboard_.reset();
  put(kLeave);
}

ScreenSize Terminal::size() const {
  if (!interactive_) return {};
  winsize window{};
  ::ioctl(STDOUT_FILENO, TIOCGWINSZ, &window);
  // A serial line does not know.
  if (window.ws_row == 0 || window.ws_col == 0) return {24, 80};
  return {window.ws_row, window.ws_col};
}

bool Terminal::show(const std::vector<std::string>& lines) const {
  std::string text;
  if (!interactive_) {
    for (const std::string& line : lines) (text += line) += '\n';
    return put(text + '\n');
  }
  const auto [rows, columns] = size();
  for (std::size_t row = 0; row < rows; ++row) {
    (text += row == 0 ? kHome : "\r\n") += kClearLine;
    if (row < lines.size()) text.append(lines[row], 0, columns);
  }
  return put(text);
}

Terminal::Wakeup Terminal::wait_until(std::chrono::steady_clock::time_point deadline) {
  for (;;) {
    const auto left =
        std::chrono::ceil<std::chrono::milliseconds>(deadline - std::chrono::steady_clock::now());
    std::array<pollfd, 2> watched = {{{.fd = signals_, .events = POLLIN},
                                      {.fd = keyboard_ ? STDIN_FILENO : -1, .events = POLLIN}}};
    // It looks even if the time is up, or a slow node would leave no way to quit.
    const int timeout_ms = static_cast<int>(std::max<std::int64_t>(left.count(), 0));
    if (::poll(watched.data(), watched.size(), timeout_ms) == 0) return Wakeup::time;
    if (watched[0].revents != 0) return handle_signal();
    if (watched[1].revents == 0) continue;
    if (char key = 0; ::read(STDIN_FILENO, &key, 1) != 1 || key == 'q') return Wakeup::quit;
  }
}

Terminal::Wakeup Terminal::handle_signal() {
  signalfd_siginfo signal{};
  if (::read(signals_, &signal, sizeof signal) != sizeof signal) return Wakeup::quit;
  if (signal.ssi_signo == SIGTSTP) {
    hand_back();
    ::raise(SIGSTOP);
    take_over();
  } else if (signal.ssi_signo != SIGWINCH) {
    return Wakeup::quit;
  }
  return Wakeup::redraw;
}

}  // namespace stile::tools
