# One worker on each node of a pool that may be preemptible. Give the pool the label and the taint below.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: worker
spec:
  replicas: 10
  selector: { matchLabels: { app: shunter-worker } }
  template:
    metadata:
      labels: { app: shunter-worker }
      annotations: { cluster-autoscaler.kubernetes.io/safe-to-evict: "true" }
    spec:
      nodeSelector: { pool: shunter-workers }
      tolerations: [{ key: pool, value: shunter-workers, effect: NoSchedule }]
      # SIGTERM commits the open nodes. Some providers give only 30 s of notice.
      terminationGracePeriodSeconds: 25
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext: { runAsNonRoot: true, fsGroup: 10001 }
      containers:
        - name: worker
          image: shunter
          args: [worker, --cache-dir=/var/cache/shunter/blobs, "--listen=0.0.0.0:7401", --advertise=$(POD_IP)]
          env:
            - { name: POD_IP, valueFrom: { fieldRef: { fieldPath: status.podIP } } }
            - { name: SHUNTER_CLUSTER, value: /etc/shunter/cluster.toml }
            - { name: SHUNTER_LOG_FORMAT, value: json }
          # The worker takes its threads and its memory limit from these. Set them to fill a node.
          resources:
            limits: { cpu: "15", memory: 56Gi }
          volumeMounts:
            - { name: config, mountPath: /etc/shunter }
            - { name: credentials, mountPath: /etc/shunter/credentials }
            - { name: cache, mountPath: /var/cache/shunter }
      volumes:
        - { name: config, configMap: { name: shunter } }
        - name: credentials
          secret:
            secretName: shunter
            defaultMode: 0440
            items: [{ key: ca.pem, path: ca.pem }, { key: worker.pem, path: worker.pem }]
        - { name: cache, emptyDir: {} }
