"""sched.py BLOCKS: from `perf script` of sched events on stdin, where the I/O threads' time went."""
import sys,re,collections as c
run=c.Counter();wait=c.Counter();same=c.Counter();wakes=c.Counter();pre=c.Counter();on={};ready={};pid={};name={};cur={};behind=c.Counter()
for l in sys.stdin:
    m=re.match(r' *(\d+)/(-?\d+) +\[(\d+)\] +([\d.]+): +sched:(\w+): (.*)',l)
    if not m: continue
    p,t,cpu,at=int(m[1]),int(m[2]),int(m[3]),float(m[4]); pid[t]=p
    if m[5]=='sched_switch':
        s=re.match(r'prev_comm=(.*) prev_pid=(\d+).*prev_state=(\S+).*next_comm=(.*) next_pid=(\d+)',m[6])
        a,b=int(s[2]),int(s[5]); name[a]=s[1]; name[b]=s[4]
        if a in on: run[a]+=at-on.pop(a)
        if s[3][0]=='R': ready[a]=at; pre[a]+=1
        on[b]=at
        if b in ready:
            w=at-ready.pop(b); wait[b]+=w
            if s[4]=='stile-io': behind['idle' if a==0 else s[1]+(' own' if pid.get(a)==pid.get(b) else ' other')]+=w
    else:
        b=int(re.search(r'pid=(\d+)',m[6])[1]); ready[b]=at; wakes[b]+=1
n=int(sys.argv[1])/1e3
by=c.defaultdict(list)
for t,r in sorted(run.items()):
    if name[t]=='stile-io' and r/n>.02: by[pid.get(t,0)].append(t)
for p,ts in sorted(by.items()): print('%d thr run %.2f wait %.2f wakes %.1f pre %.1f'%(len(ts),*(sum(x[t] for t in ts)/n/d for x,d in((run,1),(wait,1),(wakes,1e3),(pre,1e3)))),end=' | ')
print('harness wait %.2f; behind'%(sum(w for t,w in wait.items() if name.get(t)=='stile-bench')/n),*('%s %.2f'%(k.replace('stile-',''),v/n) for k,v in behind.most_common(3)))
