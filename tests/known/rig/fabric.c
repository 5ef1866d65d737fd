// A libfabric program that is told what to do, one command a line, each answered by a line.
//   insert ADDRESS | write INDEX KEY OFFSET BYTES FILL | wait N | enable
//   add INDEX KEY OFFSET (with FI_FENCE)
#include <rdma/fabric.h>
#include <rdma/fi_atomic.h>
#include <rdma/fi_cm.h>
#include <rdma/fi_domain.h>
#include <rdma/fi_endpoint.h>
#include <rdma/fi_errno.h>
#include <rdma/fi_rma.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define MUST(c)                                       \
  do {                                                \
    long r_ = (c);                                    \
    if (r_ < 0) {                                     \
      fprintf(stderr, #c ": %s\n", fi_strerror(-r_)); \
      exit(3);                                        \
    }                                                 \
  } while (0)

static const char* name_of(int error) {
  switch (error) {
    case FI_EHOSTUNREACH:
      return "EHOSTUNREACH";
    case FI_ECANCELED:
      return "ECANCELED";
    case FI_ECONNRESET:
      return "ECONNRESET";
    default:
      return "error";
  }
}

int main(void) {
  struct fi_info *hints = fi_allocinfo(), *info;
  struct fid_fabric* fabric;
  struct fid_domain* domain;
  struct fid_ep* ep;
  struct fid_av* av;
  struct fid_cq* cq;
  hints->caps = FI_RMA | FI_ATOMIC | FI_FENCE;
  hints->ep_attr->type = FI_EP_RDM;
  hints->domain_attr->mr_mode = FI_MR_PROV_KEY;
  hints->fabric_attr->prov_name = strdup("stile");
  MUST(fi_getinfo(FI_VERSION(1, 17), 0, 0, 0, hints, &info));
  MUST(fi_fabric(info->fabric_attr, &fabric, 0));
  MUST(fi_domain(fabric, info, &domain, 0));
  struct fi_av_attr av_attr = {.type = FI_AV_TABLE};
  struct fi_cq_attr cq_attr = {
      .format = FI_CQ_FORMAT_CONTEXT, .wait_obj = FI_WAIT_UNSPEC, .size = 4096};
  MUST(fi_av_open(domain, &av_attr, &av, 0));
  MUST(fi_cq_open(domain, &cq_attr, &cq, 0));
  MUST(fi_endpoint(domain, info, &ep, 0));
  MUST(fi_ep_bind(ep, &av->fid, 0));
  MUST(fi_ep_bind(ep, &cq->fid, FI_TRANSMIT | FI_RECV));
  MUST(fi_enable(ep));
  char line[1024], text[900];
  static uint64_t one = 1;
  for (puts("ready"); !fflush(stdout) && fgets(line, sizeof line, stdin); puts("")) {
    unsigned long i, key, at, n;
    int fill;
    fi_addr_t index;
    if (sscanf(line, "insert %s", text) == 1) {
      MUST(fi_av_insertsvc(av, text, 0, &index, 0, 0) - 1);
      printf("%lu", index);
    } else if (sscanf(line, "write %lu %lu %lu %lu %d", &i, &key, &at, &n, &fill) == 5)
      MUST(fi_write(ep, memset(malloc(n), fill, n), n, 0, i, at, key, "write"));
    else if (sscanf(line, "add %lu %lu %lu", &i, &key, &at) == 3) {
      struct fi_ioc from = {&one, 1};
      struct fi_rma_ioc to = {at, 1, key};
      struct fi_msg_atomic m = {.msg_iov = &from,
                                .iov_count = 1,
                                .addr = i,
                                .rma_iov = &to,
                                .rma_iov_count = 1,
                                .datatype = FI_UINT64,
                                .op = FI_SUM,
                                .context = "add"};
      MUST(fi_atomicmsg(ep, &m, FI_FENCE | FI_COMPLETION));
    } else if (sscanf(line, "wait %lu", &n) == 1)
      while (n--) {
        struct fi_cq_entry e;
        struct fi_cq_err_entry err = {0};
        long r = fi_cq_sread(cq, &e, 1, 0, 15000);
        if (r == 1)
          printf("%s=ok ", (char*)e.op_context);
        else if (r == -FI_EAVAIL) {
          MUST(fi_cq_readerr(cq, &err, 0));
          printf("%s=%s ", (char*)err.op_context, name_of(err.err));
        } else
          printf("nothing ");
      }
    else if (!strcmp(line, "enable\n"))
      MUST(fi_enable(ep));
  }
  _exit(0);
}
