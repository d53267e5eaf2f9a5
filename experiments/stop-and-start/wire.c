// wire HOSTS DELAY_MS makes the tun devices t1 to tHOSTS, and carries packets for 10.213.0.N to tN after the delay.
// Each line of its input, such as "3 4 5", cuts those hosts off from the others. An empty one heals.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

enum { slots = 1 << 14 };
static struct { long due; int size; unsigned char bytes[1500]; } queue[slots];

static long now(void) {
	struct timespec t;
	clock_gettime(CLOCK_MONOTONIC, &t);
	return t.tv_sec * 1000 + t.tv_nsec / 1000000;
}

int main(int argc, char **argv) {
	int hosts = atoi(argv[1]), delay = atoi(argv[2]);
	struct pollfd fds[256] = {{0, POLLIN}};
	char side[256] = {0}, line[1024];
	for (int n = 1; n <= hosts; n++) {
		struct ifreq name = {.ifr_flags = IFF_TUN | IFF_NO_PI};
		sprintf(name.ifr_name, "t%d", n);
		fds[n] = (struct pollfd){open("/dev/net/tun", O_RDWR | O_NONBLOCK), POLLIN};
		if (ioctl(fds[n].fd, TUNSETIFF, &name)) return perror("tun"), 1;
	}
	puts("ready"), fflush(stdout);
	for (unsigned head = 0, tail = 0;;) {
		poll(fds, hosts + 1, head == tail ? -1 : 1);
		if (fds[0].revents) {
			if (!fgets(line, sizeof line, stdin)) return 0;
			memset(side, 0, sizeof side);
			for (char *word = strtok(line, " \n"); word; word = strtok(0, " \n")) side[atoi(word)] = 1;
		}
		for (int n = 1; n <= hosts; n++)
			while (fds[n].revents & POLLIN && tail - head < slots) {
				typeof(queue[0]) *p = &queue[tail % slots];
				if ((p->size = read(fds[n].fd, p->bytes, sizeof p->bytes)) <= 0) break;
				int to = p->bytes[19]; // the gateways' host, 1, is on both sides of every cut
				if (p->bytes[0] >> 4 == 4 && to >= 1 && to <= hosts && (side[n] == side[to] || n == 1 || to == 1)) p->due = now() + delay, tail++;
			}
		for (; head != tail && queue[head % slots].due <= now(); head++)
			(void)!write(fds[queue[head % slots].bytes[19]].fd, queue[head % slots].bytes, queue[head % slots].size);
	}
}
