import sys,collections
S=[]
for blk in open('/tmp/ys.txt').read().split('\n\n'):
    l=blk.strip().split('\n')
    if len(l)<2: continue
    comm,pid=l[0].split()[:2]; S.append((comm,int(pid),[x.strip().split(' ',1)[-1] for x in l[1:]]))
n=int(sys.argv[1]); snd={p for c,p,s in S if 'fill_all' in s[0]}
C=collections.Counter()
for c,p,s in S:
    side='tx' if p in snd else 'rx'
    sc=next((x for x in s if x.startswith('__x64_sys') or x.startswith('__do_sys')),None)
    if any('page_fault' in x for x in s): k='fault'
    elif sc: k=sc+(' wake' if any('try_to_wake_up' in x or 'ep_poll_callback' in x for x in s) else ' softirq' if 'handle_softirqs' in s else ' copy' if '_copy_' in s[0] and 'iter' in s[0] else '')
    else: k=next((w for w in('aes_gcm','all_match','fill_all','stile_stream','memmove') if w in s[0]),'other')
    C[c,side,k]+=1
for k,v in sorted(C.items()):
    if v/3/n>0.003: print('%.3f'%(v/3/n),*k)
