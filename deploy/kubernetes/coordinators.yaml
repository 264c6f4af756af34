# Five replicas. docs/operations/operations.md has the commands that create the secret and bootstrap them.
apiVersion: v1
kind: Service
metadata:
  name: shunter
spec:
  clusterIP: None
  # A replica becomes ready only after it has reached the others.
  publishNotReadyAddresses: true
  selector: { app: shunter-coordinator }
  ports: [{ name: https, port: 7400 }]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: shunter-coordinator
spec:
  maxUnavailable: 1
  selector: { matchLabels: { app: shunter-coordinator } }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: coordinator
spec:
  serviceName: shunter
  replicas: 5
  ordinals: { start: 1 }
  podManagementPolicy: Parallel
  # A rolling update ignores the disruption budget, and would stop a replica while others are down.
  updateStrategy: { type: OnDelete }
  selector: { matchLabels: { app: shunter-coordinator } }
  template:
    metadata:
      labels: { app: shunter-coordinator }
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext: { runAsNonRoot: true, fsGroup: 10001, fsGroupChangePolicy: OnRootMismatch }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: { matchLabels: { app: shunter-coordinator } }
      containers:
        - name: coordinator
          image: shunter
          args: [coordinator, --id=$(REPLICA_ID), --data-dir=/var/lib/shunter/data, "--listen=0.0.0.0:7400"]
          env:
            - name: REPLICA_ID
              valueFrom: { fieldRef: { fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']" } }
            - { name: SHUNTER_CLUSTER, value: /etc/shunter/cluster.toml }
            - { name: SHUNTER_LOG_FORMAT, value: json }
          readinessProbe:
            httpGet: { scheme: HTTPS, port: 7400, path: /readyz }
            timeoutSeconds: 5
          resources:
            requests: { cpu: "3", memory: 8Gi }
            limits: { memory: 8Gi }
          volumeMounts:
            - { name: config, mountPath: /etc/shunter }
            - { name: credentials, mountPath: /etc/shunter/credentials }
            - { name: data, mountPath: /var/lib/shunter }
      volumes:
        - { name: config, configMap: { name: shunter } }
        - { name: credentials, secret: { secretName: shunter, defaultMode: 0440 } }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        resources: { requests: { storage: 50Gi } }
